# Open: an erasure that is ordered while all clocks are behind lets late copies in

- **Found by:** a model, by reading the code while it mended clocks that are ahead.
- **How it showed:** In a shard's test, the clocks went back ten hours, a device was erased, and they were put right. All that it had sent was gone, but a position of those ten hours that was sent again was saved.
- **Cause:** An order with no `to` ends at its own date for what comes later.
- **Fix:** None yet. Ordering it again once the clocks are right mends it.
- **Tried and failed:** On paper, dating the order forward when [the clocks leap forward again](../stamps-after-a-wrong-clock.md). A real outage can pass for that, and the order would then hide positions that were rightly saved after it.
- **A worse form:** A model that tested wrong clocks once saw 60 positions stay readable after such an order was done. It had been given while the clocks were being put right, and no script is left. A shard gives just that if it logs the order only once its clock is right: it then spares all that came after the order's date, and so what came before the clocks went back.
- **Tried on real nodes:** Three nodes, with clocks an hour behind, took 264 orders. Their clocks were put right one restart at a time, or all at once while they ran, or one or two of them booted behind. No order left a position. So it seems to need a stop between saving the order and logging it.
- **Not tried:** Having an order carry the latest time that the cluster had shown, and sparing nothing from before that. It is a new field wherever an order is kept.
- **Test:** `SetBackClockTest.anOrderThatIsGivenWhileTheyAreBehindDropsLateCopies` shows it, and `andIfItReachesTheShardOnceTheyAreRightItTakesWhatCameBefore` the worse form.
