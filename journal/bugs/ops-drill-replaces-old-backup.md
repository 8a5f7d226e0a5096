# A restored cluster replaces a newer backup that 0.2.0 took
- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** A cluster was restored from Monday's backup, and backed up into Tuesday's folder. That succeeded, and 300 of Tuesday's 400 positions were gone.
- **Cause:** A backup of 0.2.0 names no cluster, and is [known by its catalog](backup-replaced-by-another-cluster.md), with which a restored cluster's also begins.
- **Fix:** The cluster's status has `restored_from`, and such a cluster replaces no backup that names none.
- **Wrong guesses:** None.
- **Cost:** A cluster that was restored under 0.2.0 needs a new folder once. A node that still runs 0.2.0 does not tell that its cluster was restored.
- **Test:** `BackupTest.aRestoredClusterReplacesNoBackupThatNamesNoCluster`, which fails without the fix.
