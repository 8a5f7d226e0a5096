# A recomputation undid a retirement of release 0.2.0

The tester of the operator's tools, a model, found it. A van was retired in a depot, and came back a month later. After the upgrade, a recomputation made its visit of 600 s a month long.

**Cause.** That release saved no row for a retirement.

**Fix.** For tracks of those rules, `UnsavedRows` makes up the row from the exit with the cause `retired`. They also have a control run, which keeps what a reclassification of theirs began.

**Test.** `RecomputingAsLiveTest.aRetirementWithNoRowIsFoundByItsExit` covers the new step alone. The tester's script, on real data of 0.2.0, is right.
