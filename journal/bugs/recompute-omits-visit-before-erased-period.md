# A recomputation omits a visit before an erased period

A tester of the fixes to erasure, a model, found it. A backdated job zone ended while a van slept, and its visit was not added if the van's next positions had been erased.

**Cause.** The fix of [recompute-brings-erased-visit-back](recompute-brings-erased-visit-back.md) distrusted every exit by an edit between the last position and the hole.

**Fix.** It now distrusts only those whose edit came after the hole began.

**Test.** `RecomputingAsLiveTest.aVisitThatADateEndsBeforeAnErasedPeriodIsAdded`.
