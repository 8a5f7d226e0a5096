# A recomputation deletes visits after one future date

The tester of plain use, a model, found it. One fix dated 1,024 weeks ahead made a recomputation remove all five visits to a dock that was drawn after it.

**Cause.** Each row's catalog version was capped by that of every row with a later time.

**Fix.** A row keeps the version that was recorded with it. `LoneTimes` leaves a lone wrong time in its place by `seq`.

**Test.** `RecomputingAsLiveTest.oneWildDateChangesNothing`.
