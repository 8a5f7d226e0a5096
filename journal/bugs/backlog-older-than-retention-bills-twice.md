# A backlog older than the retention bills twice

The tester of visits, a model, found it. A backlog that came after retention had dropped its neighbours added copies of visits that were still listed.

**Cause.** The window worked out from when the track was whole by the delay of the rows that were left, which were only the late ones.

**Fix.** The window begins no earlier than the operator's `complete_from`, and what lies before is named as unjudged.

**Test.** `ReviewsKeepRightVisitsTest.aBacklogFromBeforeWhatIsKeptIsNamedAndDoublesNothing`.

That time is the operator's, not the device's. So late positions of an old recording are also given up once newer positions of another device have expired.
