# A group elects nobody, or its leader refuses entries for ever

- **Found by:** a developer, a model.
- **How it showed:** Nine fault schedules found no leader in 30 s on a very busy machine, and once a shard had no owner for two minutes with a majority up. A drain of 0.1.0 did not end.
- **Cause:** Three were found, and none is shown to be the cause of those runs. Ratis never ends a hand-over that fails at its very start. It has states in memory from which a follower never stands. And [slow syncs](k22-slow-voter-cannot-elect.md) kept voters from electing.
- **Fix:** `HandOverEnd` ends every hand-over. `StallWatch` restarts a voter after 15 s with no leader while a majority answers, and logs its state: that bounds such a stall, and does not explain it.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `RaftGroupTest.votersThatHaveStoppedStandingAreRestarted`, which fails without the fix. `aLeaderGoesOnAfterHandingOverToAFollowerThatHasJustDied` needs a race inside Ratis, and passed in one run without the fix.
- **Later:** with about forty replicas and a real cluster on four cores, new groups in the tests elected nobody for 30 s, with terms rising. Their rounds lasted only 150 to 500 ms, and now [grow](../elections.md#elections-that-fed-themselves). `SlowVotesTest` fails without that.
