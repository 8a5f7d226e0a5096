# A visit after an erasure is billed twice

The tester of erasure and privacy, a model, found it. Late positions should have split a visit that began at the first position after an erased period. The second part was added and the first left whole.

**Cause.** That visit was taken out of the published list and the true one separately.

**Fix.** Only published visits that overlap the period are set aside. The record says whether a stay at the first position after it is a visit.

**Test.** `ReviewsKeepRightVisitsTest.soIsOneThatBeginsAtTheFirstPositionAfterIt`.
