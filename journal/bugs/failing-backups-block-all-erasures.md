# Backups that fail block every erasure

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** While the bucket refused writes, erasures awaited "a backup is reading from it", though none was running.
- **Cause:** A shard's copy was released only after a success, and otherwise stayed for ten minutes.
- **Fix:** The command releases its copy whatever happens. A node releases one that it failed to take, and one that nobody begins to read within a minute.
- **Cost:** A backup that is killed in the middle of a shard still holds erasures up for ten minutes.
- **Test:** `BucketTest.aBackupThatFailsLeavesNoCopyOnTheNodes`.
