# A visit that began after an erasure is removed

The tester of erasure and privacy, a model, found it. A van's morning was erased while it stood in a depot. A review or a recomputation then removed its new visit of the afternoon.

**Cause.** Judged again, the stay began at the hole and was left out, so the published visit had no counterpart.

**Fix.** `ErasedStretches` cuts such a stay to begin at the first position that was judged after the erasure. For an erasure of 0.4.0, which noted none, it goes by the rows' arrivals.

**Test.** `ReviewsKeepRightVisitsTest.theStayThatBeginsAfterAnErasureIsAVisitLikeAnyOther`.
