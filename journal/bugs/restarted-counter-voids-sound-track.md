# A counter that skips and restarts passed for a fault of the clock

The tester of recorded runs, a model, found it. A tracker counted by tens and restarted twice. Its backlog corrected nothing, and a recomputation left its whole track unjudged.

**Cause.** `ClockFaults` took each skip for the end of a count, and paired near numbers of different epochs. A restart within a rounded time was also sorted before the old count's last numbers.

**Fix.** A count is measured by its usual rise, only numbers of one epoch are paired, and the old count comes first within a shared time.

**Test.** `ReviewsKeepRightVisitsTest.aCounterThatSkipsAndRestartsIsNoFaultOfTheClock` and `norIsOneThatRestartsWithinARoundedTime`, which both failed before.
