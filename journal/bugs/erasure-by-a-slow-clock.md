# Open: an erasure that is ordered while all clocks are behind lets late copies in

- **Found by:** a model, by reading the code while it mended clocks that are ahead.
- **How it showed:** In a shard's test, the clocks went back ten hours, a device was erased, and they were put right. All that it had sent was gone, but a position of those ten hours that was sent again was saved.
- **Cause:** An order with no `to` ends at its own date for what comes later.
- **Fix:** None yet. Ordering it again once the clocks are right mends it.
- **Tried and failed:** On paper, dating the order forward when [the clocks leap forward again](../stamps-after-a-wrong-clock.md). A real outage can pass for that, and the order would then hide positions that were rightly saved after it.
- **Test:** `SetBackClockTest.anOrderThatIsGivenWhileTheyAreBehindDropsLateCopies` shows it.
