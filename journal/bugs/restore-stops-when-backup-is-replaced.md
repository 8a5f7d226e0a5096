# A restore stops when its backup is replaced

- **Found by:** a reader of the journal, a model.
- **How it showed:** A backup that finishes deletes the files that a restore is still reading. The restore stops and says so.
- **Cause:** A place holds one backup.
- **Fix:** Open, and nothing has been built. Keeping replaced backups for a while would keep erased data there too. A restore could leave a lease, but it may have no right to write.
- **Test:** `RestoreTest.aRestoreOutlastsTheNextBackup`, which is expected to fail.
