# An owner stayed on an earlier checkpoint than its follower

- **Found by:** CI, once, on a loaded machine and under rules 6.
- **How it showed:** `ShardsTest.aKeeperIsPassedOverForALargeCheckpointUntilANodeIsGone` restarts two nodes of three, and waited 30 s in vain for their checkpoints to be of the same entry. It then passed 19 times in a row under load.
- **Cause, by reading:** A keeper that is elected replays the order for the checkpoint that it was passed over for, and so writes a new one. If it hands over before it has sent that, the next owner has the earlier one. Checkpoints go only from owner to follower, so the two stayed apart until the next round. That costs a longer replay, and no data.
- **Fix:** An owner whose follower has a later checkpoint orders one, when the node has time for it.
- **Test:** `ShardsTest.anOwnerDoesNotStayOnAnEarlierCheckpointThanItsFollower` makes that state directly. The race itself was not reproduced.
- **Wrong guess:** That a keeper which stays the owner is enough. Forcing that passed without the fix, since it writes the checkpoint that it owes.

## A second flake of the same class

`aFollowerWithNoRoomStaysAKeeperUntilItHasSome` failed once meanwhile. When the first election is won by a node that is not placed first, the follower is an heir, which rightly keeps its engine. The test failed every time with that placement, and now sets the one that it is about.
