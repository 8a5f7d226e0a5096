# Going back to 0.1.0 sets aside every replica that has a pack

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** 0.1.0 took the packs for missing segments, on all three nodes at once.
- **Cause:** Packs have a new kind of name under the old format number.
- **Fix:** Before 0.1.0 opens a checkpoint it reads its term from `raft-meta`, whose content later releases ignore. A replica that has a checkpoint makes that a folder as it starts. 0.1.0 then fails to start the replica and keeps trying, and 0.2.0 does not mind. Replicas that were already set aside come back with `cluster override --data DIR --replica GROUP`.
- **Wrong guesses:** A catalog record of a newer kind was weighed and not built: a node can make a pack before that record reaches it, and it would shift the version numbers.
- **Cost:** 0.1.0 says only "Is a directory". A folder that this release has never opened is not protected.
- **Test:** `RaftGroupTest.aReplicaWithACheckpointHasNoTermFileThatTheFirstReleaseCouldRead`, which fails without the fix. The script is right afterwards.
- **Later:** The guard was deleted as code that served only old programs, and the script lost the shard again. It protects stored data, so it is back.
