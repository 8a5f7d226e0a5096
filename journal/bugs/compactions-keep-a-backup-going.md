# Compactions keep a backup from ending

- **Found by:** a reader of the journal, a model. A test of a whole cluster later saw three passes.
- **How it showed:** The backup went over its shards again after each compaction.
- **Cause:** The catalog is fetched last, and by then the generation that the first shards need may be gone.
- **Fix:** The cluster keeps the generation of any copy that is held. A backup that has been overtaken once holds one copy for all of its next pass.
- **Wrong guesses:** Holding it from the first pass on would keep that shard's expired files, and hold up erasures, during every backup.
- **Cost:** A backup can still take two passes, and compactions and erasures wait for the second.
- **Test:** `BackupTest.compactionsOvertakeABackupOnlyOnce`.
