# Trips that each count from one were lost or swapped

- **Found by:** the tester of recorded runs, a model.
- **How it showed:** A logger with a sound clock restarts its `seq` with each round trip. Its third trip raised no alerts, and five trips that came a second apart were judged out of order.
- **Cause:** The pause before the second trip was remembered as an outage, and a round trip fits any hole by its places.
- **Fix:** `StatedOrder.areTrips` keeps the order of their times for runs that are later than all that was judged, if only the counter restarts between them.
- **Cost:** One of 20,000 journeys, with two reboots and a stray clock, went wrong by it.
- **Test:** `EarlierTripTest.tripsThatEachCountFromOneAreJudgedByTheirClock`. Its slow case fails without the fix. The swap was shown, and seen mended, only on a node.
