# Hours went by the JDK's old time zone rules

- **Found by:** a model that tested 0.6.0, from the IANA database's list of changes.
- **How it showed:** On Temurin 25.0.3, a yard in Vancouver opened and closed an hour late in December 2026. Nodes on different JDKs could disagree, and nothing named the rules.
- **Cause:** Hours, local times in files and `--timezone` all asked the JDK, which had release 2026a.
- **Fix:** `TimeZones` builds the rules from Joda-Time 2.15.1, which carries 2026f. All three ask it, and a node logs the release as it starts. Stored hours under a name that only the JDK has, such as `SystemV/EST5`, still open by the JDK's rules, but cannot be saved anew.
- **Wrong guesses:** ThreeTen-Backport has the JDK's own interface, but its newest version had only 2026e. Joda-Time puts some changes at 24:00 a millisecond early, which the first version did not expect.
- **Cost:** One more library. New rules need a new release. While 0.6.0 nodes remain, they go by their JDK. Clocks are taken to change no more after 2200.
- **Test:** `TimeZonesTest`.
