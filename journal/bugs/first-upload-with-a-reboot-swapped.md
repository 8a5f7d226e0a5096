# A first upload that spans a reboot is swapped if the clock is a few seconds fast
- **Found by:** a tester of the engine's fixes, a model. 0.2.0 was right. It came with the fix for [a fast clock's first backlog](first-heard-with-a-fast-backlog.md).
- **How it showed:** a tracker whose clock was 6 s fast was first heard in one upload, of `seq` 500 to 503 and then 1 and 2. The last two were judged first, and one visit became two.
- **Cause:** the times pass from our present into our future between the two counts, which `Holes.precedesFirst` took for a clock that was corrected.
- **Fix:** rows that came faster than they were taken need not be live, even if the last shows our time. A count from 0 or 1 that begins within a minute after them is a restart. Of 2,000 seeded uploads, 5 are worse than in 0.2.0, against 81.
- **What no rule can do:** those 5 have one row of the old count. A row at our time, and then `seq` 1 a few seconds on, is also what a tracker sends that has just corrected a fast clock.
- **Wrong guesses:** None.
- **Cost:** a fast clock's backlog from `seq` 1 is taken for a restart, as in 0.2.0, if it follows a live batch and its first time falls in that minute: 6 of 2,000 seeded trips.
- **Test:** `WrongClockTest.aFirstUploadThatSpansARestartKeepsItsOrderOnASlightlyFastClock`, which fails without the fix.
