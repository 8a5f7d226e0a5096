# Open: a keeper and a standby stayed on different checkpoints

- **Found by:** CI, once, on a loaded machine and under rules 6.
- **How it showed:** `ShardsTest.aKeeperIsPassedOverForALargeCheckpointUntilANodeIsGone` restarts two nodes of three, and waited 30 s in vain for their checkpoints to be of the same entry.
- **What was tried:** It passed 19 times in a row under load, 7 of them with the keeper started first. The standby was the owner each time.
- **A guess:** The keeper is elected, writes a newer checkpoint, and hands over before it has sent that. No owner then has a reason to write another. To check that, make the keeper win the election.
