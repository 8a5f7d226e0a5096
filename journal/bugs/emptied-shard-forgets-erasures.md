# A shard that an override has emptied forgets the erasures that are done

- **Found by:** the tester of the operator's tools, a model, by reading.
- **How it showed:** A shard that lacked such an erasure kept its positions when they were sent again.
- **Cause:** Owners logged only the erasures that were still open.
- **Fix:** An owner also logs any that its shard lacks.
- **Cost:** Each owner looks through all erasures once a second. Rows that the shard took before that are hidden at once, and leave its files in the background.
- **Test:** `ErasuresTest.aShardThatLacksAnErasureWhichIsDoneKeepsNoneOfItsPositions`. It makes that state directly, and runs no override.
