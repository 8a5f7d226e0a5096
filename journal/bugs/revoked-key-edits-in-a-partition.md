# A key whose revocation was confirmed still edited zones in a partition
- **Found by:** a developer, a model, while fixing [the same for one node](stale-node-takes-revoked-keys-edits.md).
- **How it showed:** With over three nodes, one side of a partition can hold most of the control group, and the other most of the catalog group or of a shard. The first answered 204 to a revocation, and the second went on taking that key's edits and retirements.
- **Cause:** An edit asks a majority of some group for news of its key, but a revocation was confirmed once the control group alone had it. The two majorities need not share a node.
- **Fix:** Revoking a key, or replacing the admin key, is confirmed only once most voters of every group have the new view on disk (`Canvass.spread`). Otherwise the answer is a 409 that names the groups, or [a 202 with the next admin key](ways-rotate-admin-prints-no-key.md).
- **Wrong guesses:** None. To the cut-off side a partition looks like a control group that is down, so either edits or the confirmation must wait. Keys are promised to work while that group is down, so it is the confirmation.
- **Cost:** A revocation asks every member, and makes each write its copy of the tables at once. While any group has no quorum it is stored and not confirmed, and a cut-off majority takes the key until it rejoins. The check begins once every member runs 0.3.0.
- **Test:** `NewsInReachTest.aChangeHasSpreadOnlyOnceMostOfEachGroupHaveIt` and `KeysTest.noRevocationIsConfirmedWhileAGroupCouldGoOnWithoutIt`, which fail without the fix.
