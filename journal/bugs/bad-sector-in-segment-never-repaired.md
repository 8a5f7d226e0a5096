# A segment with an unreadable sector is never repaired

- **Found by:** the tester of recorded runs, a model.
- **How it showed:** One sector gave EIO on a shard's owner. The feed, visits and a webhook stopped, and the status said `healthy`.
- **Cause:** Only a wrong checksum or length counted as damage, and so started a repair.
- **Fix:** A failed read of a segment's file counts as damage too.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `ShardHistoryTest.aSegmentThatTheDiskCannotReadIsDamaged`.
