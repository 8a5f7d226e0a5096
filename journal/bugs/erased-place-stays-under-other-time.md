# An erased place stays in an alert that has another time

- **Found by:** the tester of erasure and guards, a model.
- **How it showed:** Rows with `received_at` and no `time` were erased by that time. Their enter and exit kept the places.
- **Cause:** The store dates such a row by `received_at`, and the engine by its arrival at the cluster.
- **Fix:** None yet. Three were weighed and none was built. Erasing by arrival alone leaves positions that a query lists for that period. Finding the alerts from the erased rows makes every erasure read its positions before it answers, also from the archive. Judging such rows by `received_at`, as `replay` does, gives them one time everywhere and looks best, but it changes the contract and the order stage.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `ErasureNotesTest.aPositionThatIsErasedByItsReceivedAtLeavesNoAlert`, which is expected to fail.
