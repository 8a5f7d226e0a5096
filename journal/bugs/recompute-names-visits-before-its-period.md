# A recomputation named devices as unjudged for visits before its period

- **Found by:** the test of every feature at once, before the change was released.
- **How it showed:** Eight trucks were named for an empty stretch, with retention as the cause, each time that a whole period was recomputed.
- **Cause:** A new check names a visit that lies before the first kept position. It did not ask whether that visit reaches into the period. This was found by reading.
- **Fix:** It asks that.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `TogetherIT`, and `RecomputingAsLiveTest.aVisitFromBeforeThePeriodAndTheKeptTrackNamesNobody`, which fails without the fix. It takes another visit that was lengthened into the period, whose look-up brings the older one along.
