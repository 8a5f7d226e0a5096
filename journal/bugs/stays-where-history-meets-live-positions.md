# Stays differ where history meets live positions

A tester of the fixes to erasure, a model, saw two stays split there, and gave it as a lead. Seeded walks did not split one, but showed two other faults at that place.

| Cause | Fix |
|---|---|
| At a `Seam`, the first engine was made to decide what it held, so a glitch became a visit | The second engine, which holds the same, decides it |
| A row that fell on a whole minute by chance passed for a rounded copy of a later live position | Its neighbours must be on whole minutes too |

**Test.** `RecomputingAsLiveTest.aStayIsWholeWhereverHistoryMeetsLivePositions`.
