# A late backlog with no times ignores the operator's wait

A tester of the fixes to erasure, a model, found it. With `outage_wait_s` at 5, such a backlog that came 18 s late corrected nothing.

**Cause.** `UntimedRows` guessed which positions had come late from the default waits.

**Fix.** It gives an engine the positions as they came, and takes that engine's word. This costs one more run for each track with no times.

**Test.** `ReviewsKeepRightVisitsTest.alsoIfTheOperatorWaitsLessLongForThem`.
