# Importing an unchanged file again undoes edits

- **Found by:** the tester of the repairs, a model.
- **How it showed:** In three ways, each of which gave a parked van a false exit. A file with two dated states was saved anew after an edit between their dates, which my [fix for ended jobs](ended-job-cannot-be-lengthened.md) had caused. A row with a future `effective_until` was saved anew after any edit, as in 0.4.0. And such a row escaped the refusal of history that has left no trace.
- **Cause:** `ScheduleEdit.isOldHistory` gave up on a state that was cut short, and on any request with a state to come. `StagedZones` went by the last state, even if that was to come.
- **Fix:** A request is old history if the zone has had all its past states, and all its others are pending. The refusal goes by the last state whose time has come.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `RepeatedImportTest.aFileThatIsImportedAgainUndoesNoEditWithinOrAfterItsDates`, and `GenerationsTest.historyThatLeftNoTraceIsRefusedIfItWouldUndoAnEdit`.
