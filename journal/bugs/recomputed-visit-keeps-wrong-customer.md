# A recomputed visit keeps the wrong customer

The tester of plain use, a model, found it. Visits whose times did not change kept the old revision, and so its tags.

**Cause.** Only times were compared.

**Fix.** In a recomputation, a newer revision is a difference too.

**Test.** `RecomputingAsLiveTest.aVisitWhoseTimesStayGetsTheCorrectedRevision`.
