# A node's death stopped a backup for two minutes

- **Found by:** a model that tested the operator's tools. 0.6.0 has it.
- **How it showed:** A shard's owner was killed while `backup --every 5s` held its copy. No backup finished for 120 s, though a fresh one worked at once.
- **Cause:** Reading, checking or releasing a copy on a dead node was a 503, which the client retries for all its patience. A copy dies with its node.
- **Fix:** All three get a 410 if the holder cannot be reached, and the backup asks the new owner for another copy. A release that fails no longer undoes a shard that was fetched whole.
- **Cost:** A short break between two nodes now costs a new copy. The old one stays on its node for up to ten minutes, and an erasure waits for that.
- **A frozen holder:** Its requests fail once its peers hang up on it, or after a minute. In one run with such a node, six more backups finished in 54 s.
- **Test:** `BackupTest.norIsOneWhoseNodeIsGone`.
