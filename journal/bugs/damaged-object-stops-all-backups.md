# One damaged object in the archive fails every backup

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** One bit flipped in an archived object that no backup held yet. Every later backup failed, also once the object had been deleted.
- **Cause:** A backup cannot go on without a segment that a shard lists, and nothing takes a lost object off that list until it expires.
- **Fix:** When a segment cannot be fetched, the backup asks the node to check its object. If that is damaged or missing, the backup goes on, and names the file. A restore puts an empty segment in its place, and marks its time as dropped.
- **Wrong guesses:** Leaving the file out would alone have lost data. The earlier backup may hold the parts of a lost pack, and finishing would have deleted them. So they are kept, and stand in for it.
- **Cost:** After such a restore, every query that reaches back to the lost time needs `partial=true`. A file that stands in may be older than an erasure, so that backup can hold erased data. The first version had [three faults](lossy-restore-hides-its-hole.md).
- **Test:** `FailingStoreTest.theRestIsBackedUpThoughAnArchivedObjectIsLost`, whose backup failed without the fix, and `ArchivingTest.filesOfAnEarlierBackupStandInForALostPack`.
