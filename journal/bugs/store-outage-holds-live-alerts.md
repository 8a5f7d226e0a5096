# An outage of the archive holds up a device's live alerts

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** While the store was down, a tracker with no `seq` repeated six archived positions. Its live enter and exit came only once the store was back.
- **Cause:** The repeats are looked up in the saved track. `Recaller` puts a look-up off at each failure, and later positions wait for it, for up to 15 minutes.
- **Fix:** If the store fails, the owner looks at the device's recent positions on its disk. If the device has gone on by its own clock, and could not have reached the repeated places in between at 100 m/s, they are answered as old. **Still open:** places within reach, and look-ups that want a verdict for each position. A repeat then looks just like a live position whose clock went back for a moment, so the alerts still wait.
- **Wrong guesses:** Each repeat was first compared with the last position of the next request. A long request then made any place seem within reach.
- **Tried and failed:** Answering at once, without the store. `RecallTest` ran 500 trips with a replay and 500 with a clock that was set back, and each look-up got a fixed answer. Calling the positions old got 0 and 330 of them wrong, calling them new 282 and 0, and leaving it to their pace 174 and 92. With the real answer, none is wrong. So each way of not waiting turns late alerts into wrong ones.
- **Cost:** Such positions that were new after all are left to a review.
- **Test:** `FailingStoreTest.aVanThatRepeatsArchivedPositionsHasItsLiveAlertsInAnOutage`, which fails without the fix. `ArchiveLookUpTest` shows what is open.
