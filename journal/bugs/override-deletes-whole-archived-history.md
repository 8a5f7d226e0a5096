# After an override, a shard's archived history is deleted

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** One bit flipped in a lone node's checkpoint, and an override started that shard empty. The cluster then deleted the shard's sound objects, which were the only copy.
- **Cause:** The sweep took every object that no open replica listed for expired.
- **Fix:** A shard notes where its history begins before it sends its first object. The sweep spares objects from before that, until the shard's own retention has passed them. Erasures wait for an administrator to delete them, as they do for copies that an override sets aside.
- **Wrong guesses:** Working the beginning out at each sweep fails, because packing moves it past an upload that was never listed.
- **Cost:** The objects are kept, but no query reaches them. Those that are newer than a stale survivor of an override are still deleted.
- **Test:** `ArchivingTest.aShardThatBeganEmptyKnowsEarlierObjectsUntilRetentionPassesThem` and `SweeperTest.whatAnOverrideGaveUpStaysAndAnErasureWaitsForItsDeletion`.
