# A compaction stopped all shards at once

- **Found by:** a model that read the manual and the journal.
- **How it showed:** By reading. Every shard copied its state at the same moment, through an array on the heap that also took its spilled positions.
- **Cause:** A shard moves as it logs the new generation's first version, and all learn of that together.
- **Fix:** That version holds no edit, so an owner waits for its turn before it logs it (`MoveTurn`). The copy went through the spill, and now goes [page by page](../state-in-one-form.md). With 880,000 devices on a node of 1,200 MB, four shards then moved one after another in 0.5 to 1.1 s each, and another operator's slowest alert took 1.0 s.
- **Wrong guesses:** I expected 10M held positions to kill a node of 400 MB during the move. They did not, so that part answers only the reading. Making edits wait for a shard's turn was rejected, since a compaction would then change alerts.
- **Cost:** A compaction takes longer. If an edit comes meanwhile, the shards that are left still move together, which stays a known issue. A move has since become [a third quicker](../splits-in-the-background.md#compaction).
- **Test:** `MoveTurnTest` and `MoveMemoryTest`. `MoveTurnTest.anEditDoesNotMakeAllTheOtherLargeShardsStandStillAtOnce` shows what is left, and is expected to fail.
