# Positions that share a time were lost when they were judged again

The tester of recorded runs, a model, found it. A tracker with no `seq` had times in whole minutes. One harmless backlog made a review remove 5 of 12 right visits, and a recomputation did the like. Release 0.4.0 left such tracks alone.

**Cause.** Rounded times no longer counted as a fault, but the track still kept only the first position of each time. The live engine judges them all once it has seen several.

**Fix.** Other places that came straight after a position stay in the track, and the engine decides. A review of such a track has a control run, since that decision hangs on the device's whole past.

**Test.** `ReviewsKeepRightVisitsTest.positionsThatShareATimeAreJudgedAsTheyWereLive`, which failed before.
