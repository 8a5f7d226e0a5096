# A restarted pod's name stayed unknown for 10 s
- **Found by:** a model that checked our assumptions about outside programs.
- **How it showed:** By reading only.
- **Cause:** The chart shortens Java's memory of successful look-ups, and not of failed ones.
- **Fix:** `Main` sets `networkaddress.cache.negative.ttl` to 1 s.
- **Wrong guesses:** I first put `-Dsun.net.inetaddr.negative.ttl` in the chart. The JDK's source shows that its own `java.security` outranks that.
- **Cost:** More look-ups of a name that does not exist. The name server's own cache is not ours to shorten.
- **Test:** `FailedLookUpTest`.
