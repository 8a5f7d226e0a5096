# An erasure that reaches its shard late takes a later stay

- **Found by:** the tester of larger clusters, a model.
- **How it showed:** After an outage of their shard, 14 of 14 vans had no visit for a stay that began 16 s after the order.
- **Cause:** The store ended a period with no `to` at the order, and the engine did not end it at all.
- **Fix:** Both ask `ErasedPeriod.covers`. The engine tells when a stay's first position came from the lag of the device's clock, so a fast clock's stay still goes.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `ErasureNotesTest.anOrderThatIsLoggedLateSparesAStayThatBeganAfterIt`, which fails without the fix. The script is right.
