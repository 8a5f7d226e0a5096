# A tracker whose counter skips loses the stops in its backlog
- **Found by:** the tester of the alert rules, a model.
- **How it showed:** a stop of 15 minutes gave no alert.
- **Cause:** its gaps are measured by time, so a slower heartbeat looked like a hole in the backlog.
- **Fix:** under rules V3 it may sleep amid a backlog, as a device with no `seq` may.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `LateBacklogTest.aCounterThatSkipsMayReportLessOftenWhenParked`, which fails without the fix. The script then saw the right outcome.
