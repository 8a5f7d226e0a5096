# A shard's move never ended if its owner was elected amid the removal of the replica that it now wanted back
- **Found by:** `OperatorFaultsIT` at seed 1, run by a model.
- **How it showed:** `cluster remove --wait` of a dead node said "1 shard left on it" for six minutes, until it was stopped. The shard served all the while, on two replicas. Its owner tried the same change of voters four times a second.
- **Cause:** A Ratis 3.3.0 leader that is elected under a joint configuration drops the old voters, but keeps its sender for each. Adding such a voter again fails with "Found duplicated element", after Ratis has marked a change as under way. Every later change in that term then fails too. Here the plan had changed in between, as the node that was to stay had died.
- **Fix:** When a change fails so, and the leader was already feeding the newcomer, its replica restarts. The next leader has no such sender.
- **Wrong guesses:** That Ratis wraps the failure in an `IOException`. Removing the sender beforehand was not built, as it could be that of another change that has just begun.
- **Cost:** One election in that rare case.
- **Test:** `RaftGroupTest.aLeaderThatWasElectedAmidARemovalTakesThatVoterBack`, which fails without the fix.
