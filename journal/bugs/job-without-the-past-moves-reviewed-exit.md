# A recomputation that lacked the past moved an exit that a review had settled
- **Found by:** [recorded run](../recorded-runs-of-visits.md) 6311.
- **How it showed:** Under a retention of 200 s, one of 30 noisy devices had an exit a second late, with nothing named.
- **Cause:** The job's cold filter has another margin, and which one changes with each minute that retention drops. Its control happened to agree with the published exit and its full run did not, so it took that for the effect of late positions. A review had already judged those from the filter's saved state.
- **Fix:** Such a job leaves late positions to the reviews. It judges them only where a review may have failed: in a stretch that is named, under older rules, or after the day for which names are kept. Even then it moves only an edge within two positions of them, of a visit that no review has amended.
- **Wrong guesses:** That last rule alone seemed enough. Seed 36 has a straggler beside an exit, whose review rightly changed nothing and so left no mark.
- **Cost:** The preview of such a job does not list what a pending review is about to change.
- **Test:** `RecomputingAmidBacklogsTest`. Without the fix, 3 of its first 40 seeds fail.
