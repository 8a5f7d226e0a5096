# A follower from `now` misses alerts if its node fails during the first wait

- **Found by:** the tester of the feed, sinks and queries, a model.
- **How it showed:** `waypost alerts --follow --from now` never printed 11 to 18 of 100 alerts.
- **Cause:** `AlertFeed` sent the word `now` again to the next node, which took it for a later moment.
- **Fix:** It first reads with no wait, and then waits at the cursor of that answer.
- **Wrong guesses:** None.
- **Cost:** One more round trip at the start.
- **Test:** `AlertFeedTest.aReaderWaitsAtAPlaceAndNeverAtTheWordNow`, which fails without the fix. The script then gave all 100 alerts.
