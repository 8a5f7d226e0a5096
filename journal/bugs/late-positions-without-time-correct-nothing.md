# Late positions with no time correct nothing

The tester of the known issues, a model, found it. A late buffer with `seq` and no `time` left one visit where there were two.

**Cause.** The engine did not report such positions, and a review ordered only by time.

**Fix.** From rules 5 they are reported, and `UntimedRows` spreads them evenly over their gap.

**Test.** `ReviewsKeepRightVisitsTest.latePositionsWithNoTimeAreSpreadOverTheirGap`.

Their times are estimates. Each such review first reads two days of the device's track.
