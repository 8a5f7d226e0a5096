# `send --wait` of a recorded file blocks for three of its slowest intervals
- **Found by:** a user of the command, a model.
- **How it showed:** 12 minutes, for one device that reported every 5 minutes and ended near an edge.
- **Cause:** the wait for the next position assumed a live tracker.
- **Fix:** under rules V3, a device that has never kept our time, and whose old positions come faster than they were taken, is awaited for 60 s at most, like any backlog. A live one keeps its three intervals. Why the wait once ended 200 s before `ends_in_s` is still unexplained.
- **Wrong guesses:** a cap for all devices would presume before every position of an hourly tracker, so it was not built.
- **Cost:** a recording that pauses for over a minute may get a `presumed` alert.
- **Test:** `RecordingTest.theEndOfARecordingIsAwaitedForAMinute`, which fails without the fix.
