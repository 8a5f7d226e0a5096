# A review took positions that a restore lacks for a gap in the track

The tester of disks, a model, found it. An archived object of positions was lost, and the cluster was restored without it. A later backlog made a review remove two right visits in the hole.

**Cause.** `Window` asked from when history is complete only if it reached back to the oldest segment.

**Fix.** It always asks.

**Test.** `ReviewsKeepRightVisitsTest.positionsThatWereLostAreNoGapInTheTrack`, which failed before.

**Cost.** Late positions from before `complete_from` are named as unjudged. The tester's script keeps its visits now, but its backlog is among those, so it still reports a failure.
