# After a wrong clock, recomputations hung

- **Found by:** a model that tested 0.6.0.
- **How it showed:** A recomputation of one visit was still running after two minutes. Another model saw a leap delete finished ones.
- **Cause:** Each shard waited for its stamp to pass the greatest of all, and a finished job's age was counted by a stamp.
- **Fix:** [A clock for stamps](../stamps-after-a-wrong-clock.md) gives the time. A job that was itself dated ahead fails and says so. A finished one goes only once a steady clock bears its age out.
- **Wrong guesses:** None.
- **Cost:** A finished job that is over six days old when a node takes charge is kept for up to a day longer.
- **Test:** `WaitsIT.feedsAndRetentionGoByTheRightTimeAfterABootWithAWrongDate`, `JobAgesTest`.
