# An erased place stays in an alert that has another time

- **Found by:** the tester of erasure and guards, a model.
- **How it showed:** Rows with `received_at` and no `time` were erased by that time. Their enter and exit kept the places.
- **Cause:** The store dates such a row by `received_at`, and the engine by its arrival at the cluster.
- **Fix:** Before the owner hides an erasure's alerts, it reads the erased rows. For each run of rows with no `time` that were logged outside the period, it logs an echo: an erasure of the time at which they were judged, which takes alerts, visits and places, and no row.
- **Wrong guesses:** Erasing by arrival alone would leave positions that a query lists for the period. Judging such rows by `received_at` would change the alerts of senders who erase nothing.
- **Cost:** An erasure with a `to` reads its positions before it answers, also from the archive. Rows of one request share a time in the engine, so erasing some of them takes the visits of all.
- **Test:** `ErasuresTest.aPositionThatIsErasedByItsReceivedAtLeavesNoAlertAndTheOthersStay`.
- **Not covered:** The finder saw the same once for a clock that went back. That has not been reproduced, and such rows get no echo.
