# A bucket that is briefly gone ends an erasure too early

- **Found by:** the tester of the fixes to repairs and the archive, a model.
- **How it showed:** A store answered for some seconds that the bucket did not exist. An erasure was done at once, and its objects were still there afterwards.
- **Cause:** The [fix for former archives](former-archive-blocks-all-erasures.md) caused it, by taking any such bucket for empty.
- **Fix:** That holds only for a place that is not in use, in which the sweeping node's shards list nothing, and that has been gone for a minute.
- **Cost:** An erasure can wait a minute for a former place.
- **Test:** `SweeperTest.onlyAnAbandonedBucketThatStaysGoneHoldsUpNoErasure`.
