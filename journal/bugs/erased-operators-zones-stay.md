# An erased operator's zones stay in the files

- **Found by:** the tester of the bugs that had only been read, a model.
- **How it showed:** Their properties were in `zones.journal`, in the catalog's log and in a new backup.
- **Cause:** They are only hidden. Only a compaction drops revisions, and none begins without a retention.
- **Fix:** None yet. Nothing has been built. The plan is for a `Horizon` to name erased operators, for `Survivors` to drop their revisions on both sides of it, and for the erasure to await that compaction and the catalog's log. The horizon must then be able to stay at version 0, which `Horizon.follows` refuses, or other operators would lose their first revisions' times.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `ErasuresTest.anErasedOperatorsZonesLeaveTheFiles`, which is expected to fail.
