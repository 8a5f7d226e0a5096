# A late visit was listed twice

- **Found by:** a model that tested 0.6.0 on a real node, for the first two ways. The third was found by reading, and then shown by its test.
- **How it showed:** A review or a recomputation added a visit, and the engine then logged it as late under another episode. Both were listed, announced and totalled until the next review.
  1. The node was restarted while the engine waited for the rest of a backlog.
  2. A recomputation was applied during that wait.
  3. The rest of a backlog came after a review had judged its first part, or a truck left the gate at which its visit was listed as open.
- **Cause:** The record guessed what the engine might yet log. A review left out what had come in the last 70 s by the wall clock, while the engine's wait stands still through a failure. A recomputation left out nothing. This also explains [the earlier case](review-outruns-a-late-alert.md).
- **Fix:** The engine says which gaps it has yet to read (`Backlogs`). A review leaves out their new visits, and applying a recomputation postpones that device.
  No wait can cover the third way, since the rest may never come. So a dossier notes the visits that were added in a gap which the engine still keeps. If the engine logs one of them, `LoggedTwice` voids its exit in the same entry, and the listed visit keeps its episode.
- **Cost:** Applying a recomputation can wait for a backlog, for a minute after its last position. Under rules 7 a dossier has a new kind of stay, of some 50 bytes. It goes at the first review after the engine has forgotten the gap, or with the device's first alert two days later.
- **A fourth way, which lasted:** `TogetherIT` failed with the fix above. A recomputation had added a stay that began before an outage, and the backlog came afterwards. With retention, or with rows of older rules, the review goes through `Merge`, which took both visits for earlier corrections and kept them for good. A dossier now notes each added visit that overlaps any gap which the engine remembers, and `Merge` takes the run's word where a late visit lies over a corrected one. `RedrawnInAnOutageTest` failed in six of its eight cases. I had first left out the gaps with no backlog yet, as too rare.
- **What is left:** The late alerts of positions with no `time` are timed by their arrival, so they overlap no listed visit. In the third way such a visit is there a second time, with no dwell, until the review 2 s later.
- **Test:** `ListedOnceTest`, and `StayAtAnEdgeTest.itIsListedOnceAtTheMomentOfItsAlerts`.
