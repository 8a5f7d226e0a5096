# A loss that a request went straight past kept the outage's wait

- **Found by:** CI, where the engine and the reference model disagreed on seeds 1246 and 1272.
- **How it showed:** One row of a nearly whole backlog was lost, and the rest waited 60 s for it instead of 3 s.
- **Cause:** The [short wait](retried-part-of-a-backlog-is-late.md) needs the rows on both sides of the gap to be neighbours in one request. `Gaps` missed that in two cases. In one, a backlog came newest first and its last row was judged at once, so it had no held run. In the other, the earlier row had no fix, and rows were recognised only by their times.
- **Fix:** A row that is judged at once counts as the end of the front, and a row with no fix is recognised by its number. Both apply from rules 7.
- **Wrong guess:** that the model counted runs differently. The model was right.
- **Test:** `SimulationTest.aLossIsSeenWhereABacklogRunsDownToTheLastJudgedPosition` and `aLossIsSeenAfterARowWithNoFix`.
