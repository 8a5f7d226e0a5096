# A lone wrong time splits a visit

The tester of the known issues, a model, found it. With no `seq`, one position from 13.5 km away had a time within an earlier stay, and the review split that stay.

**Cause.** The position did not come at a live pace, so nothing marked its time as wrong.

**Fix.** `LoneTimes` leaves out a position if the track lacks one just where it came, and has no room for it where its time puts it.

**Test.** `ReviewsKeepRightVisitsTest.aLoneWrongTimeIsNoLatePosition`.

A wrong time that falls in a real gap still passes for a late position.
