# One late position from a rest made the next trip count as late

- **Found by:** the tester of the record of requests, a model.
- **How it showed:** A logger with no `seq` uploaded two round trips, then one position from the rest between them, then a third trip. That trip counted as late for 7 of 10 vans, and raised no alert.
- **Cause:** The late position is still held, and `Placement` puts it and the new trip into the earlier hole together.
- **Fix:** None yet.
- **Test:** `NextTripTest`, which is expected to fail.
