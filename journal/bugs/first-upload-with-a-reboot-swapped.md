# Open: a first upload that spans a reboot is swapped if the clock is a few seconds fast
- **Found by:** a tester of the engine's fixes, a model. 0.2.0 was right. It came with the fix for [a fast clock's first backlog](first-heard-with-a-fast-backlog.md), which stays, as this needs a reboot within seconds of the upload.
- **How it showed:** a tracker whose clock was 6 s fast was first heard in one upload, of `seq` 500 to 503 and then 1 and 2. The last two were judged first, and one visit became two.
- **Cause:** the times pass from our present into our future between the two counts, which `Holes.precedesFirst` takes for a clock that was corrected.
- **Fix:** none has been tried. A position that goes on from the highest at the device's pace shows no correction, but the backlog of a clock that was only a little fast can look the same.
- **Test:** `WrongClockTest.aFirstUploadThatSpansARestartKeepsItsOrderOnASlightlyFastClock` is marked as a known bug.
