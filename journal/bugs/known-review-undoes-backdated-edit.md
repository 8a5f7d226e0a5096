# A review undoes a backdated edit

The tester of the recorded runs, a model, found it. Positions that were held up while a backdated edit was saved rightly gave a visit, and an unrelated review removed it. An audit of 90 s on a busy machine had shown this first, as 156 wrong visits of 2,434.

**Cause.** The review gave a held-up position the whole catalog of the moment at which it should have come.

**Fix.** Each position now has two versions. It knows the dated revisions of its real arrival, and meets the undated ones of its own time.

**Test.** `ReviewsKeepRightVisitsTest.positionsThatWereHeldUpKeepTheBackdatedRevisionThatJudgedThem`.

The test's first version passed on 0.4.0 too, since its visit lay before the stretch that was compared.
