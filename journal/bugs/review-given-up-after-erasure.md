# A review is given up after an erasure

A tester of the fixes to erasure, a model, found it. A van's last minutes were erased while a review was due and later positions waited. The late backlog corrected nothing, and retention got the blame.

**Cause.** The device had no place, so the review took it to have been judged by no position, and cut its track to nothing.

**Fix.** The review takes from the erasure how far the device had been judged.

**Test.** `ReviewsKeepRightVisitsTest.anErasureOfTheLastPlaceDoesNotStopIt`.
