# An export taken while the fleet reports has holes in its tracks

- **Found by:** the tester of the feed, sinks and queries, a model.
- **How it showed:** 100 of 500 devices had positions 1 to 10 and 21 to 30, and lacked those between.
- **Cause:** A read passed devices in the growing head, and went on into the next head once that one had become a segment.
- **Fix:** A read's place notes that it found its segment growing, and the read ends with that segment.
- **Wrong guesses:** None.
- **Cost:** A cursor of positions has one more byte, which 0.2.0 ignores.
- **Test:** `UnfinishedSegmentsTest.aReadThatFindsTheHeadGrowingLeavesNoHoleInATrack`, which fails without the fix. The script then gave 500 unbroken tracks.
