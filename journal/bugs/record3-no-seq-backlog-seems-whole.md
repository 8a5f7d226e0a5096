# With no `seq`, a late backlog was read before all of it had come
- **Found by:** the tester of clients' records, a model.
- **How it showed:** a tracker with no `seq`, which reports less often when parked, sent its backlog newest first. Three of its four visits were never logged.
- **Cause:** the number of missing positions was estimated from the parked interval, and the backlog was read as whole once it had that many.
- **Fix:** under rules V3 an estimate never shows a backlog to be whole, also for a counter that skips by habit.
- **Wrong guesses:** None.
- **Cost:** such a late backlog is read only 60 s after it stops coming.
- **Test:** `LateBacklogTest.withNoSeqItsSizeDoesNotShowThatItIsWhole`, which fails without the fix.
