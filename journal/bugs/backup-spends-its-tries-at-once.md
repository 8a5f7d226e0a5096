# A backup spent all its tries within a short fault of the archive

- **Found by:** `TogetherIT`, in CI. By its code, 0.6.0 has it too.
- **How it showed:** The store answered 500 for some seconds, and a running backup ended with exit code 1.
- **Cause:** The backup tried a shard ten times with no pause. The node reports a file that it cannot read as a 404, for which the client does not wait either.
- **Fix:** After such an answer, or a 5xx, each try waits a second longer than the one before, 45 s in all.
- **Wrong guess:** that the answer was a 5xx. The new test still failed.
- **Cost:** A lasting fault of that kind is reported 45 s later.
- **What is left:** Failures of the backup's own folder or bucket are still tried again at once.
- **Test:** `FailingStoreTest.aBackupOutlastsSecondsOfErrorsFromTheArchive`, which fails without the fix.
