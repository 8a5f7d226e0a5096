# A recomputation invents a visit after an erasure

A tester of the fixes to erasure, a model, found it. A van's last minutes were erased, and a zone was drawn at its last unerased place. A recomputation added a visit to it.

**Cause.** It came with the fix for sleeping devices. The run's sweep reached the van where it had stood before the hole.

**Fix.** A visit that begins between the hole and the next position is treated like one that reaches into the hole.

**Test.** `RecomputingAsLiveTest.noZoneReachesADeviceAtItsLastPlaceBeforeAnErasedPeriod`.
