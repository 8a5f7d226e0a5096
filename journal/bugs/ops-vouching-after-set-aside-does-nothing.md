# Vouching for a folder that was set aside exits 0 and does nothing

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** Two copied nodes joined anew by themselves. Vouching then named their new ids, and the shards that they shared had no quorum for good.
- **Cause:** `DataFolder.vouchFor` brought a state back only until the node had joined anew, which takes a second or two.
- **Fix:** A kept state comes back if its id still holds replicas, and the newer state is set aside, never deleted. Otherwise the command fails and says why. The returning node takes its membership back. While a group with no quorum waits for a replaced node, nothing moves for balance, so that no group comes to depend on two of the stand-ins.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `DataFolderTest.aStateThatIsStillCountedOnComesBackAfterTheNodeHasJoinedAnew`, which fails without the fix. The script is right afterwards.
