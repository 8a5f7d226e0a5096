# A review took positions that a restore lacks for a gap in the track

The tester of disks, a model, found it. An archived object of positions was lost, and the cluster was restored without it. A later backlog made a review remove two right visits in the hole.

**Cause.** `Window` asked from when history is complete only if it reached back to the oldest segment.

**Fix.** It always asks.

**Test.** `ReviewsKeepRightVisitsTest.positionsThatWereLostAreNoGapInTheTrack`, which failed before.

**What was left.** `complete_from` is one time for all devices, and that of a lost object is known only to the hour. So a backlog from just after the hole was named as unjudged too.
A review now asks when the last lost position arrived, and how far this device's clock is ahead. `aBacklogFromAfterTheLossIsJudgedThoughTheLostTimesAreKnownOnlyToTheHour` failed before.

**Cost.** Late positions from before the end of the hole are named as unjudged.
