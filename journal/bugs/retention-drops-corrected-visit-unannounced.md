# Retention drops a corrected visit unannounced

The tester of the recorded runs, a model, found it. A query for its period answered 200, with no visit and no `complete_from`.

**Cause.** Only exit alerts were dated.

**Fix.** Corrections are dated too.

**Test.** `DroppedCorrectionsTest.aVisitThatOnlyACorrectionHasCounts`.
