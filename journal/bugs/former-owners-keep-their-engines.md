# A former owner's engine stayed in the heap until the next zone edit
- **Found by:** a developer of release 0.7.0, a model, in a heap dump of `all` at three times scale 1. Release 0.6.0 has it too.
- **How it showed:** Six nodes with heaps of 5.7 GB had 13M devices, and their shards split. One ran out of heap, as three had with 0.6.0. A survivor that owned four shards had 4.7 GB live, of which 2.6 were five engines that no replica used any more.
- **Cause:** An owner asks the catalog to wake it at the next version. That request held the owner, its shard and its engine until an edit came. So in a cluster whose zones rest, each engine that had once been an owner's stayed after it was unloaded, and no budget counted it.
- **Fix:** An owner that stops takes its request back. The dump had no other path to those engines.
- **Wrong guesses:** [The plan of a node's memory](../memory-plan.md) put the gap between the budget and the live heap down to caches. `platform` never showed the leak, since it edits 2,000 zones a second. My first test split a shard, which keeps the object and so shows nothing.
- **Cost:** None.
- **Test:** `DeposedOwnerTest.theCatalogKeepsNoFormerOwnersShardThoughNoZoneIsEdited`.
