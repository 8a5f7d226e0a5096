# The third import of a file voids the month

The tester of plain use, a model, found it. A file with two rows in one second gave 20 visits, but none once it had been imported three times.

**Cause.** Each copy counted as another place of a stuck clock.

**Fix.** Only different places count.

**Test.** `RecomputingAsLiveTest.twoFixesInOneSecondAreNoFaultHoweverOftenTheyAreImported`.
