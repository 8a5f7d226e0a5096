# A device first heard at a high `seq` got no late visits from before that
- **Found by:** a developer, a model.
- **How it showed:** a backlog that came over 3 s after the first live position was saved and counted, and gave no visit.
- **Cause:** what came before the first position is not remembered as an outage. To admit a late visit, the engine must know every zone that the device has been in since.
- **Fix:** with [runs and holes](../runs-and-holes.md). A few bits of the row stand for the zones that the device has left, and the outage is made only when its backlog comes. Remembering it from the start was tried, and took a device from 480 bytes to 1,294.
- **Wrong guesses:** None.
- **Cost:** a late alert there was refused by chance once the device had left many zones, until [the log was asked](../zones-left-since-first-heard.md).
- **Test:** `LateBacklogTest.aBacklogFromBeforeADeviceWasFirstHeardGivesItsVisits`, which fails on 0.3.0.
- **Still open:** after an erasure of the device, or once retention has thinned the log, such a visit has no alerts. The log may have lost a later exit from that zone, after which they would be out of order. A review adds the visit. `ReviewsKeepRightVisitsTest.andHasItsAlerts` is marked as a known bug.
- **No fix is possible after an erasure.** `whichWouldBeOutOfOrderIfTheErasedPositionsHadBeenAtTheDock` has two vans that differ only in the minutes to be erased. One must get the alerts and the other must not, and the erasure must leave nothing that tells them apart. The case of retention needs alerts to be kept for less than a day, and no fix has been tried for it.
- **A second reader,** a model, looked for a way to tell the two vans apart. The row's bits say only that the dock may have been left, and the erased exit, its removal's `episode` and the filter's state must not be read for that. Keeping a note that the dock was left in the erased minutes would keep the place that was erased. So no alert is the safer answer, and the visit is no guess, as the review has all its positions. With retention the cluster could have kept such a note, so that case stays open.
