# A node that returns brings erased positions back

- **Found by:** the tester of larger clusters, a model.
- **How it showed:** With trackers' clocks two hours ahead, 30 of 30 erased devices were back once their erasures were done.
- **Cause:** Rescued rows came as new arrivals, and an erasure takes a new arrival only if it is dated before the order.
- **Fix:** The rescue reads the erasures from the control group, and drops the rows that they would have taken from the log. That also covers an erasure which has yet to reach its shard.
- **Wrong guesses:** None.
- **Cost:** A rescue waits while the control group has no quorum.
- **Test:** `RescueTest.anErasedPositionDoesNotComeBackThoughItsClockWasAhead`.
