# A node that was cut off for long, and still took requests, changed alerts
- **Found by:** the developers of release 0.2.0, models, in a fault test.
- **How it showed:** A cut of 37 s changed alerts.
- **Cause:** Waits stand 18 s at most for a silent node. After that it still held each request for 5 s before its 503, so the retry came after a wait of 3 s.
- **Fix:** `Reach`: a node that has not reached most of a shard's voters for 6 s refuses that shard's rows at once.
- **Wrong guesses:** Standing waits for as long as the node is silent. It was not built: a machine that loses power looks the same, and would stop every wait until it is back.
- **Cost:** A call to each neighbour every second. A sender that retries only at the cut-off node, or later than the wait, is still late.
- **Test:** `RefusalsTest.aNodeThatIsCutOffHoldsNoRequest`, `SilenceTest.aNodeIsCutOffOnceMostVotersHaveBeenSilentForLongerThanAFailover`. The audit held through two of its `long_cut` (seed 2601). That run was not made on 0.2.0.
