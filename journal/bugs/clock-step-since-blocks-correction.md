# A later clock step blocks a correction

The tester of the known issues, a model, found it. A clock that was set back an hour after a stay kept a late buffer from splitting it, and nobody was told.

**Cause.** Only the last fault was known, and all before it was given up.

**Fix.** `SoundStretches` cuts the track at each fault. What is left is named, however recent it is.

**Test.** `ReviewsKeepRightVisitsTest.aClockThatWasSetBackSinceDoesNotStopIt`.

Positions within the overlap of the two clocks are still not judged again.
