# Objects that an override gave up outlive their retention

- **Found by:** the tester of the fixes to repairs and the archive, a model.
- **How it showed:** A shard that was started empty had no alert afterwards. Its old objects of alerts stayed past their age, and erasures waited for them.
- **Cause:** The [fix that keeps them](override-deletes-whole-archived-history.md) went only by what the new shard had dropped.
- **Fix:** They also go once they are past their age, by the time of the shard's log.
- **Cost:** None.
- **Test:** `ArchivingTest.aShardThatBeganEmptyKnowsEarlierObjectsUntilRetentionPassesThem`.
