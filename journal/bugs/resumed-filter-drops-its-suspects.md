# A review that resumed the filter dropped the positions that it suspected

- **Found by:** `TogetherIT` in CI, before the cause was released. A right exit at second 239 was corrected to 241, and nothing was named.
- **How it showed:** A truck drove off, and its next 13 positions came late. The live filter suspected the last three before that gap, and believed them for the silence. Retention had dropped the truck's start, so the review went on from the filter's state before the gap.
- **Cause:** The review's own run had no silence there, and still suspected those three. Taking over the state dropped them unjudged. A presumed exit is always replaced by the run's.
- **Fix:** The run first rules on its suspects, as the live engine had done.
- **Wrong guesses:** A recomputation of the period after the gap, a cold filter with a wider margin, and the truck's erasure. About 240 simulated runs of its itinerary with random stalls were all right, and its real arrivals showed the fault at once. The clue was that the wrong visit is what the track gives without those three positions.
- **Cost:** None. The live engine decides as before.
- **Test:** `ResumedFilterTest`, which fails without the fix.
