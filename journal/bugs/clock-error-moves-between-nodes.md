# A clock's error that moved from one node to another dated a shard ahead, and retention dropped too much
- **Found by:** a run of the record check, which a model wrote.
- **How it showed:** One node's clock was 90 s fast and was set right just as another's became 90 s fast. Alerts went after 7 s of a retention of 16 s, and later ones stayed too long. A directed run on three nodes dated rows 87 s ahead.
- **Cause:** An owner votes with its followers' last reports, which are up to 600 ms old. So the two errors were a majority for a moment, and stamps never go back.
- **Fix:** An owner believes a leap forward of over 2 s only once it has lasted 1.5 s. A new owner still believes its first vote.
- **Wrong guesses:** That the node which was read through had misdated the reader's cursor.
- **Cost:** When most clocks really do leap forward, entries keep the old time for 1.5 s.
- **Test:** `MajorityClockTest.aLeapForwardIsBelievedOnlyOnceItHasLasted`, which fails without the fix.
