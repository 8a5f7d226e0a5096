# An exit that only the last silence decided was never added
- **Found by:** [recorded run](../recorded-runs-of-visits.md) 6313.
- **How it showed:** A noisy van left a zone during an outage, parked 60 m outside, and fell silent. Its stay went on for good, and `/v1/settled` said that all was done.
- **Cause:** Someone waited for that answer, so a review came 2 s after the last position. Its run still doubted the exit, and the live engine, which had never had the backlog, doubted nothing. The dossier was left to a watch, which looks again only if the live engine has moved on.
- **Fix:** A review whose run still waits notes no progress. So the device counts as unsettled, and is reviewed again.
- **Wrong guesses:** Asking for a timed review would have repeated it every few seconds for a van that goes on reporting near an edge.
- **Test:** `LastReviewTest`, which fails without the fix. All of its first 150 seeds pass with it.
