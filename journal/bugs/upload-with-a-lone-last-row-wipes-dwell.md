# Open: a first upload whose last row comes alone is taken for a slow clock
- **Found by:** a tester of the engine's fixes, a model. 0.2.0 was right. It is what is left of [a retried upload](rules-retried-upload-wipes-dwell.md).
- **How it showed:** a new tracker uploaded 21 stored rows, 10 at a time and 3 s apart, and then reported live. Its 8-hour stay had a dwell of 100 s.
- **Cause:** in `Arrivals.stamp` the last old row alone decides whether the device is sending a recording. One that comes half an interval after the row before does not look hurried.
- **Fix:** none has been tried. Another threshold would only move the bug, and a flag that never clears would give a slow clock's error back to its stay after any burst. It needs the pace of several rows.
- **Test:** `WrongClockTest.aRecordingWhoseLastRowComesAloneIsNoSlowClock` is marked as a known bug.
