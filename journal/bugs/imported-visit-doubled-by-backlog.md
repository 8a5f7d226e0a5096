# A backlog doubles an imported visit

The tester of visits, a model, found it. A visit that was recomputed from an import was listed again when the tracker sent the same positions in order.

**Cause.** Nothing was late, so no review followed the engine's alerts.

**Fix.** From rules 5, an enter or exit that is timed in a recomputed period starts a review.

**Test.** `ReviewsKeepRightVisitsTest.anImportedVisitIsNotDoubledWhenItsPositionsComeLive`.

Both copies are listed until that review, about 2 s later. `/v1/settled` is false meanwhile.
