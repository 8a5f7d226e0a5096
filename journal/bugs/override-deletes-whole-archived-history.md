# After an override, a shard's archived history is deleted

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** One bit flipped in a lone node's checkpoint, and an override started that shard empty. The cluster then deleted the shard's sound objects, which were the only copy.
- **Cause:** The sweep took every object that no open replica listed for expired.
- **Fix:** The sweep asks each shard whether it ever had the entry at which an object ends. Replicas cut segments at the same entries, and packs keep their parts, so that is so exactly if one of its own parts ends there. Other objects are spared until retention has passed them, also those that a stale survivor of an override missed. Erasures wait for an administrator to delete them, as they do for copies that an override sets aside.
- **Wrong guesses:** The first fix noted where a shard's history began, which said nothing of the gap that a stale survivor has in the middle of its history. Comparing ranges of stamps fails too, since the survivor's next segment spans that gap.
- **Cost:** The objects are kept, but no query reaches them.
- **Test:** `ArchivingTest.aShardThatBeganEmptyKnowsEarlierObjectsUntilRetentionPassesThem`, `aStaleSurvivorKnowsTheLaterObjectsOfThoseThatItOverrode`, which failed under the first fix, and `SweeperTest.whatAnOverrideGaveUpStaysAndAnErasureWaitsForItsDeletion`.
