# After splits, a new node holds several copies of one file, and passes `--max-size`

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** With 0.89 MB of history and a limit of 1.5 MB, new nodes held up to 2.2 MB.
- **Cause:** The parts of a split shard all list its earlier files, and each part that moved to a node fetched them anew.
- **Fix:** A replica links such a file from a neighbour on its node before it fetches it. The limit counts only each part's share of such a file, so a node with some of the parts still passed it. A shard whose whole files are over its share of the limit now rewrites them, with only its own devices.
- **Wrong guesses:** Linking alone left a node with 1.78 MB, since siblings fetched at the same time. They now take turns. Counting each file whole was weighed: it would keep the limit by deleting history that ought to fit.
- **Cost:** Such a shard writes its half once more, about 32 MiB of old files for each checkpoint, and its followers fetch that. A node with both halves needs room for the new files until the old are gone from both. It waits until every node runs 0.3.0.
- **Test:** `UnfinishedSegmentsTest.aFileThatANeighbourHasIsSharedIfItIsSound` tests the new method alone. `ShardHistoryTest.thePartsOfASplitCanEachKeepOnlyTheirOwnShareOfItsFiles` fails without the rewriting. The script gave 0.89 MB on each node.
