# Two backups that overlap in one folder both succeed, and leave none that can be restored

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** Both runs exited 0, and `backup.json` named files that were gone.
- **Cause:** Each run ends by deleting the files that it does not list, and nothing kept a second run out.
- **Fix:** A run holds a lock on `backup.lock` in the folder, and a second is refused. The list is written only if all its files are there.
- **Wrong guesses:** None.
- **Cost:** One more file in a backup's folder.
- **Test:** `BackupTest.aBackupIsRefusedAFolderThatAnotherIsWritingTo`, which fails without the fix. The script then gave a restore with all 2,000 alerts.
