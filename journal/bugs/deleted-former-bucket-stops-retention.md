# Deleting a former archive's bucket stopped retention, erasures and backups

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** An archive was ended, and its bucket deleted with the history in it. Nothing expired after that, not even new local segments, and every backup failed.
- **Cause:** Only the sweeper knew that a bucket can be gone. Readers took the answer for an outage of the store, which is waited for without end.
- **Fix:** `MissingBucket` has the sweeper's rule, and readers use it too. After a minute the objects count as missing, as if they had been deleted one by one.
- **Wrong guesses:** Two earlier fixes covered a missing bucket for erasures and a missing object for retention, and were taken to cover this.
- **Cost:** None known.
- **Test:** `NodeBucketsTest.theObjectsOfABucketThatStaysGoneAreMissing`.
