# A new alert has an earlier one's id

- **Found by:** the tester of the known issues, a model.
- **How it showed:** A job zone around a silent trailer was deleted and forgotten, and a new job took its id. The new enter had the first one's id.
- **Cause:** An episode is named by the revision's number and the position that opened it. The number started again at 1, and the trailer still had the same last position.
- **Fix:** Before a compaction, the shards name the zones in which an edit has given a device an alert since its last position. Their deletions are saved again, after the horizon, so their numbers go on. Holding back all forgetting would have let one dead tracker keep every job's id for ever.
- **Wrong guesses:** None.
- **Cost:** Each owner goes over its devices once more for each compaction. Such a zone's history shows a delete that nobody asked for.
- **Test:** `CompactionLeadTest.anIdIsForgottenOnlyWithTheLastAlertThatCouldNameIt` and `CompactionTest.aDeletedZoneIsHeldUntilTheDeviceThatSleptInItReports`.
