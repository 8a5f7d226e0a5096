# One damaged page on an owner fails every backup, and starts no repair

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** Each backup exited 1 with a failed checksum, while two sound replicas existed and the damage metric stayed 0.
- **Cause:** Segments were served unchecked to backups and to other replicas. Only the receiver found the damage, and it told nobody.
- **Fix:** The sender checks a segment before its first bytes leave, and notes damage. A backup's copy waits for the repair and links the new file. A missing file is treated alike.
- **Wrong guesses:** None.
- **Cost:** A segment that is copied is read twice on its sender.
- **Test:** `BackupTest.aBackupHasDamagedAndMissingSegmentsRepairedAndGoesOn` and `UnfinishedSegmentsTest.aReplicaThatIsAskedForADamagedSegmentLearnsOfIt`, which fail without the fix. The script then gave three good backups.
