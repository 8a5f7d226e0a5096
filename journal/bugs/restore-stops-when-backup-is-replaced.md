# A restore stops when its backup is replaced

- **Found by:** a reader of the journal, a model.
- **How it showed:** A backup that finishes deletes the files that a restore is still reading. The restore stops and says so.
- **Cause:** A place holds one backup.
- **Fix:** Each founder rewrites a small file beside the backup every five seconds. A backup does not finish while it sees one that changes. **Still open** for founders that may not write there, since nothing tells the backup of them.
- **Wrong guesses:** Keeping replaced backups for a while would keep erased data there too. Keeping only the held files would let backups go on, but founders that start at different times would then read different lists.
- **Cost:** The running cluster finishes no backup to that place during the restore, or for two minutes after it meets the file of a founder that was killed.
- **Test:** `BackupTest.aBackupIsNotReplacedWhileAFounderHoldsIt` and `theHoldOfADeadFounderLapses`. `RestoreTest.aRestoreOutlastsTheNextBackup` shows what is open.
