# A backup of another cluster replaces a good one

- **Found by:** a review of the code, by a model.
- **How it showed:** A cluster was backed up, and an empty one founded at its address. `waypost backup` into the same folder succeeded, and deleted the files of the first. A nightly job would do that just after the cluster was lost.
- **Cause:** A backup did not say which cluster it was of.
- **Fix:** It names its cluster, and only a backup of that cluster replaces it. One that 0.2.0 took names none, so its catalog must be the beginning of the cluster's, and must not be empty.
- **Wrong guesses:** None.
- **Cost:** A restored cluster needs a folder of its own, and so does one whose backup by 0.2.0 has no zones.
- **Test:** `BackupTest.aBackupIsReplacedOnlyByOneOfItsOwnCluster`, which fails without the fix.
