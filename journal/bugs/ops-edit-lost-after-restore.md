# After a restore, a new node acknowledges edits that are thrown away
- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** A node that was still copying a restored catalog answered 404 for restored zones, and 200 for an edit that vanished.
- **Cause:** The catalog group was founded at version 0, so any partial copy passed for current, and an edit was numbered after its sender's copy.
- **Fix:** The group is founded with a checkpoint at the backup's version. The leader also reports what its own copy holds, and every edit first catches up with that. A leader that is the only replica, as after an override, first takes what the other members hold.
- **Wrong guesses:** None.
- **Cost:** One more round trip to the catalog's leader for each edit, with no sync.
- **Test:** `CatalogTest.aNodeThatIsStillCopyingARestoredCatalogLosesNoEdit`, `aRestoredGroupIsNeverBehindItsBackup` and `aGroupThatGoesOnFromOneReplicaKeepsWhatOtherNodesHold`. The script is right afterwards.
