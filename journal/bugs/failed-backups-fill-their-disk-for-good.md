# Failed backups fill their disk, until none can succeed

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** A shard had no quorum for minutes while `backup --every` ran. Each failed run left the other shards' states behind. Once those had filled the disk, every backup failed, though the cluster was healthy again.
- **Cause:** Only a backup that finished deleted the files that no list names.
- **Fix:** A run that fails before it replaces the list deletes the states and catalogs that it wrote. In a folder, it also deletes the newest segments that it fetched for each shard, which may be copies of unfinished ones. The rest stay, since the next run uses them.
- **Wrong guesses:** That a run could delete all unlisted files as it begins. In a bucket, no lock keeps writers apart, so they may be another run's. And that every segment could be used again. The tester of the cluster's fixes, a model, saw by reading that each run copies the unfinished ones under new names.
- **Cost:** Up to two segments a shard are fetched again. Unfinished segments in a bucket, and the files of a run that is killed, still stay until a backup finishes.
- **Test:** `BackupTest.aRunThatFailsLeavesNothingThatTheNextCannotUse`, which fails without the fix.
