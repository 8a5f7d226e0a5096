# A former archive whose bucket is gone blocks every erasure

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** The archive was moved to another bucket before anything had been sent, and the first was deleted. No erasure was ever done, and nothing was deleted from the archive in use.
- **Cause:** A place was recorded as soon as it was set, and one sweep served all places and stopped at the first that could not be listed.
- **Fix:** A place is recorded just before its first object. Each has a sweeper of its own, driven by `Chore.each`, and a former place counts as empty once its bucket has been gone for a minute.
- **Wrong guesses:** The first fix took any bucket that did not exist for empty, at once. The tester of that fix, a model, had a store forget its buckets for a few seconds, and an erasure was done while its objects were still there.
- **Cost:** A former place that had objects, and that refuses our keys, still holds up erasures. It may have what they erase.
- **Test:** `SweeperTest.onlyAnAbandonedBucketThatStaysGoneHoldsUpNoErasure`.
