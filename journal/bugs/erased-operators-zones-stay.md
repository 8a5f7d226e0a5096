# An erased operator's zones stay in the files

- **Found by:** the tester of the bugs that had only been read, a model.
- **How it showed:** Their properties were in `zones.journal`, in the catalog's log and in a new backup.
- **Cause:** They are only hidden. Only a compaction drops revisions, and none begins without a retention.
- **Fix:** The erasure starts a compaction whose horizon does not move, and which turns that operator's revisions into bare deletions under hashed ids. It is done once every node has dropped the old generation, trimmed the catalog's log and deleted the copies that it had set aside. Operators that 0.4.0 erased get the same after the upgrade. [The design](../erasing-zones.md) has the options.
- **Wrong guesses:** The plan was to drop the revisions. A new zone with an old id would then have started at revision 1, and could have repeated an alert's id.
- **Cost:** Each such erasure copies the whole catalog, and needs twice its size in free disk. During an upgrade it waits for the last node.
- **Test:** `ErasuresTest.anErasedOperatorsZonesLeaveTheFiles`, which failed without the fix, and `GenerationsTest.numbersGoOnThroughErasuresAndCompactions`.
