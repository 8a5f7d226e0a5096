# A node that returns brings erased positions back

- **Found by:** the tester of larger clusters, a model.
- **How it showed:** With trackers' clocks two hours ahead, 30 of 30 erased devices were back once their erasures were done.
- **Cause:** Rescued rows came as new arrivals, and an erasure takes a new arrival only if it is dated before the order.
- **Fix:** The rescue reads the erasures from the control group, and drops the rows that they would have taken from the log. That also covers an erasure which has yet to reach its shard. Batches between nodes now say when they were sent, and one that took over 5 s is refused if an erasure overtook its rows.
- **Wrong guesses:** I took the rescue for the only cause. With that fixed, 26 of the 30 devices still came back, and nothing had been rescued. Their batches had lain in the cut links, and were delivered when those healed.
- **Cost:** A rescue waits while the control group has no quorum.
- **Test:** `RescueTest.anErasedPositionDoesNotComeBackThoughItsClockWasAhead`, and `BundlesTest.aParcelThatAnErasureOvertookIsRefusedThoughItsRowsAreDatedAhead`.
