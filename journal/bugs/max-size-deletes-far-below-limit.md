# `--max-size` deletes history while the node holds a tenth of that size

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** One device sent 1.4M positions. With 6.6 MiB of a limit of 60 in use, over 800,000 of them and all of its alerts were dropped.
- **Cause:** The limit was divided among the node's shards by their slots, and each was judged alone.
- **Fix:** The segments of all the node's replicas are added up, newest first, and history goes from where that passes the limit.
- **Wrong guesses:** None.
- **Cost:** Each owner weighs all of its node's files each second. Followers needed [another fix](follower-passes-max-size.md).
- **Test:** `ExpiryTest.oneShardMayHaveAllOfItsNodesRoomThatTheOthersLeave`, which tests the new sum alone. The script, which lost positions before, then lost none.
