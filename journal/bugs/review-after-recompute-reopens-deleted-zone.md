# A review after a recomputation reopens a deleted zone

The tester of visits, a model, found it. One late position replaced a visit that a delete had closed with an open one.

**Cause.** The job's catalog governed up to the present.

**Fix.** A job's run is an ordinary one that knows its dated revisions early, so later edits still happen in it.

**Test.** `ReviewsKeepRightVisitsTest.aZoneThatWasDeletedSinceARecomputationStaysDeleted`.
