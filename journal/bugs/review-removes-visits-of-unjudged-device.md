# A review removes the visits of an unjudged device

The tester of visits, a model, found it. A stuck clock in an import left a device unjudged. The next review removed its three true live visits.

**Cause.** The review spliced in a run that had dropped every position before the fault.

**Fix.** A review reads imported and live rows as one track, and works within one sound stretch of it.

**Test.** `ReviewsKeepRightVisitsTest.aStuckClockInAnImportTakesNoLiveVisit`.
