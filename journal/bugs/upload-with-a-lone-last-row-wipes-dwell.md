# A first upload whose last row comes alone is taken for a slow clock
- **Found by:** a tester of the engine's fixes, a model. 0.2.0 was right. It is what was left of [a retried upload](rules-retried-upload-wipes-dwell.md).
- **How it showed:** a new tracker uploaded 21 stored rows, 10 at a time and 3 s apart, and then reported live. Its 8-hour stay had a dwell of 100 s. Of 2,000 seeded first uploads, 129 lost their dwell.
- **Cause:** in `Arrivals.stamp` the last old row alone decided whether the device was sending a recording. One that came half an interval after the row before did not look hurried, and nor did any upload that was slower than its trip.
- **Fix:** under rules V3, a slow clock must be shown. `Pace` keeps how far behind our clock the device's positions come. Four arrivals, at least 4 s apart, must agree on that, the last of them just before the leap.
- **What no rule can do:** an upload that is sent at the very pace at which it was taken has the rows and arrivals of a slow clock. 53 of the 2,000 are sent so, and still lose their dwell.
- **Wrong guesses:** another threshold for the last row, which only moves the bug.
- **Cost:** a word in each device's row, which grows from 248 to 256 bytes, and in its checkpoint. Limits on memory count a device as before. A slow clock that is set right within 12 s of being first heard adds its error to a stay, as in 0.2.0.
- **Test:** `WrongClockTest.aRecordingWhoseLastRowComesAloneIsNoSlowClock` and `anUploadThatCatchesUpOrFallsBehindIsNoSlowClock`, which fail without the fix.
