# A recomputation forgets a reclassification

The tester of visits, a model, found it. A visit that began with `reclassify` was removed.

**Cause.** Recomputations repeated only retirements.

**Fix.** Reviews and recomputations share `TrackRun`, which repeats both.

**Test.** `RecomputingAsLiveTest.aReclassificationIsRepeated`.
