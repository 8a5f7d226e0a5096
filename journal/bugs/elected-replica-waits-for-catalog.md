# An elected replica whose catalog lags holds its shard without serving it

- **Found by:** the tester of the clients' record, a model.
- **How it showed:** After a failed sync of the catalog, shards were "electing an owner" for good with all nodes up.
- **Cause:** Its apply thread waited for the catalog with no limit, while its heartbeats kept the others from standing. Only a serving owner handed over for that.
- **Fix:** After a second of such a wait it hands over to a follower that holds the version, and does not count as current.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `RaftGroupTest.aLeaderWhoseMachineIsHeldUpGivesWayAndIsNotCaughtUp`, which fails without the fix. It uses a stand-in for the shard.
