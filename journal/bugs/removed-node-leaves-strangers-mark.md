# A removed node's last mark blocks every sweep

- **Found by:** the tester of larger clusters, a model.
- **How it showed:** A node was removed while a slow PUT of its mark was under way. The mark landed after the others had deleted and forgotten it, and counted as a stranger's for good.
- **Cause:** A mark and its row were deleted once, together.
- **Fix:** A mark that is out of use is deleted every 15 s for ten minutes, and only then forgotten.
- **Wrong guesses:** Counting such a mark as our own would have hidden the other side of an override. Having every member delete it would have done the same on a large cluster, so only the sweeping member does.
- **Cost:** About 40 more deletions for each mark.
- **Test:** `SweeperTest.aRemovedNodesLastWriteIsDeletedToo`.
