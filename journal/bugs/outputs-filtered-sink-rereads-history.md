# A sink with a narrow filter reads its history again after each hand-over

- **Found by:** the tester of the feed, sinks and queries, a model.
- **How it showed:** After a resume, `lag_s` jumped and new alerts waited 11 s behind 5 million unwanted ones.
- **Cause:** `Lane` saved its place only after a page with a wanted alert.
- **Fix:** It saves after any page with alerts, twice a second at most.
- **Wrong guesses:** None.
- **Cost:** A filtered sink logs its place as often as an unfiltered one.
- **Test:** `FiltersTest.aSinkKeepsItsPlacePastAlertsThatItDoesNotWant`, which fails without the fix. The script then gave no lag, and new alerts in 0.3 s.
