# A lone position between two reboots made a later trip count as late

- **Found by:** the tester of the record of requests, a model.
- **How it showed:** A tracker whose `seq` restarts at each boot woke, sent one position and slept again. A later trip counted as late and raised no alert, although all came in order.
- **Cause:** Not yet confirmed. `Placement` seems to put the new trip into an earlier hole.
- **Fix:** None yet.
- **Test:** `NextTripTest`, which is expected to fail.
