# A damaged list lets another cluster replace a backup

- **Found by:** a model, by reading.
- **How it showed:** With one letter changed in `backup.json`, a backup of another cluster went into that folder and deleted its files.
- **Cause:** A list that could not be read counted as no list, so the clusters were not compared.
- **Fix:** A damaged list is replaced only if it still has the cluster's id in it.
- **Wrong guesses:** None.
- **Cost:** If the damage has hit the id, somebody must delete the list before backups go on.
- **Test:** `BackupTest.aDamagedListStillKeepsOtherClustersOut`.
