# After splits, a new node holds several copies of one file, and passes `--max-size` (partly open)

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** With 0.89 MB of history and a limit of 1.5 MB, new nodes held up to 2.2 MB.
- **Cause:** The parts of a split shard all list its earlier files, and each part that moved to a node fetched them anew.
- **Fix:** A replica links such a file from a neighbour on its node before it fetches it. **Still open:** those files are never narrowed, and the limit counts only each part's share of them. So a node that has some of the parts can pass the limit until they expire.
- **Wrong guesses:** Linking alone left a node with 1.78 MB, since siblings fetched at the same time. They now take turns. Counting each file whole was weighed: it would keep the limit by deleting history that ought to fit.
- **Cost:** None known.
- **Test:** `UnfinishedSegmentsTest.aFileThatANeighbourHasIsSharedIfItIsSound` tests the new method alone. What is open has no test. The script then gave 0.89 MB on each node.
