# A revoked key read and sent positions through a node that had just thawed
- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** A key was revoked while a node was paused. Requests with it that waited in that node's sockets got 200: one read a position that was saved after the revocation, and one saved its own.
- **Cause:** Reads and appends check the key against the node's own copy of the tables. Only [edits](stale-node-takes-revoked-keys-edits.md) ask afresh.
- **Fix:** A node that starts, or finds that it stood still for over 1 s, holds every check of a key until a majority of some group has given it their news (`PauseWatch`). That needs no control leader. A shorter pause goes unnoticed, so a revocation waits 1.5 s for every member to have it. A member that is slow to get it asks all control replicas, since the one that it follows may be the paused one.
- **Wrong guesses:** The wait was first left out while a member may run 0.2.0. The tester of this fix, a model, then got 4 of 12 positions through an upgraded node after short pauses. A lease on the node's copy, which was not built: it would hold up senders for as long as the control group is down.
- **Cost:** One round trip after a pause: three real nodes answered 0.04 to 0.11 s after the thaw, and 0.02 to 0.28 s before the fix. A node that thaws or starts while it is cut off holds its clients for 2 s, and then goes by its own copy, as the manual says. A revocation takes up to 1.5 s longer while a node is silent. A pause in which the node's clock stands still too, as that of some virtual machines does, counts as being cut off.
- **Test:** `KeysTest.aNodeThatMissedARevocationSavesNoPositionForThatKey`, whose node now thaws, and `aNodeThatThawsKnowsNoKeyThatWasRevokedMeanwhile`. Both fail without the fix. `NewsInReachTest` has the catching up and the wait during an upgrade. Real nodes took the key after 8 of 8 pauses before it, and none of 8 after. `NewsInReachTest.aNodeThatWakesWhileTheOthersAreDownHoldsUpNoRequest` shows the wait of 2 s, and is expected to fail.
