# Retention drops positions early if most clocks leap

- **Found by:** a reader of the journal, a model.
- **How it showed:** A real node with a week's retention started a year ahead, and had its clock set right after 20 s. It kept none of its 20 positions, and with the fix all of them.
- **Cause:** [Nothing in the cluster](../doubtful-times.md) tells such a leap from an outage of the same length, and retention acted on the clock at once.
- **Fix:** A node drops nothing by age until its clock has run for a minute with no start and no leap forward (`Steadiness`). An age of under an hour waits a sixtieth of itself. That covers the usual case, of machines that boot with a wrong date and then hear from a time server.
- **Still open:** Clocks that stay wrong. While no tracker reports, no fix is possible, as the nodes read the same from every clock and file after a real outage, when the history must go. `LogClockTest.aLeapDuringARestartLooksLikeAnOutage` shows that. A second reader, a model, noted that live positions can tell the two apart: after an outage, punctual trackers agree with the new clock, and after a leap they all stay behind it. Holding expiry back after a leap until such a tracker agrees has not been tried.
- **Other options:** A wait of an hour would let a person step in, but after every real outage expired history would stay readable for that hour. Counting only the time for which the cluster ran would keep it for up to a whole period too long.
- **Cost:** History outstays its age by up to a minute after a start.
- **Test:** `SteadinessTest`. What is open is in `LogClockTest.rowsAreNoOlderBecauseAllClocksLeaptDuringARestart`, which is expected to fail.
