# Retention drops positions early if most clocks leap

- **Found by:** a reader of the journal, a model.
- **How it showed:** A real node with a week's retention started a year ahead, and had its clock set right after 20 s. It kept none of its 20 positions, and with the fix all of them.
- **Cause:** [Nothing in the cluster](../doubtful-times.md) tells such a leap from an outage of the same length, and retention acted on the clock at once.
- **Fix:** A node drops nothing by age until its clock has run for a minute with no start and no leap forward (`Steadiness`). An age of under an hour waits a sixtieth of itself. That covers the usual case, of machines that boot with a wrong date and then hear from a time server.
- **Clocks that stay wrong:** The nodes read the same after a real outage, when the history must go, as `LogClockTest.aLeapDuringARestartLooksLikeAnOutage` shows. So ages count from `SureTime`: one control row, written each minute, that every node runs on by its steady clock. It takes the clocks' word only for a small step, or when trackers or an administrator bear them out.
- **Other options:** A doubt in each shard's log would take every idle shard for one that was stopped. A file on each node would be missing on a new owner. Expiring nothing during the wait would keep history for ever in a cluster with no live trackers, while this keeps it longer only by the length of the stop.
- **Which trackers count:** Most of those that report, since some of any large fleet are a whole hour off. A fix with no `seq` and no time is dated by a node and would always agree, so a device with no `seq` needs two times in whole seconds. They are sampled from saved rows, so a position costs no more.
- **What is left:** Positions are misdated while the clocks are wrong. Senders that share the nodes' wrong clock bear it out.
- **The first start after an upgrade:** It has no note, so it believed the clocks. A shard's last stamp was the first idea for a stand-in, but it is known only once the log has been applied, when the new owner may have moved it on. The seal of a node's identity has the time of its last second under the old release, also on an idle cluster. `Identity` keeps that for good, so that a second start before the first note does not lose it.
- **Cost:** A control write each minute while history has an age, and [a wait](../waiting-for-an-administrator.md). A test that lets days pass by a restart under libfaketime has this bug's very input, so it must now run `cluster confirm clock`.
- **Test:** `SureTimeTest`, `DataFolderTest`, `TrackerClocksTest`, `SteadinessTest`, and under libfaketime `WaitsIT.historyOutlastsALeapOfTheClocksUntilTrackersOrAnAdministratorBearItOut`.
