# Two fixes in one second void the month

The tester of plain use, a model, found it. One coarse fix in a GPS fix's second left 0 of 20 visits.

**Cause.** Two places 30 m apart with one time were a fault, whatever their accuracy, and a fault voided all before it.

**Fix.** The stated accuracy counts, rounded times are recognised, and a fault voids only its own times.

**Test.** `RecomputingAsLiveTest.twoFixesInOneSecondAreNoFaultHoweverOftenTheyAreImported`.
