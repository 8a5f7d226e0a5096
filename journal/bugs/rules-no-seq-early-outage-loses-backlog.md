# With no `seq`, an outage among the first five positions lost its visits
- **Found by:** the tester of the rules, a model.
- **How it showed:** a phone sent four positions, was out of reach for 15 minutes, and then sent its backlog. Its stay at a dock gave no alert.
- **Cause:** with no usual interval yet, nothing was counted as missing, so no outage was remembered.
- **Fix:** under rules V3 such a gap is measured by the shortest interval so far. After a single position, any gap of over a minute is remembered.
- **Wrong guesses:** None.
- **Cost:** a new device with no `seq` that reports less often than once a minute holds about a kilobyte more for its first day.
- **Test:** `LateBacklogTest.withNoSeqAnOutageAmongTheFirstPositionsIsRememberedToo`, which fails without the fix.
