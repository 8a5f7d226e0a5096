# Imported history is lost when its entries are overruled

- **Found by:** the tester of the core, a model.
- **How it showed:** After a disk was rolled back and the missing node returned, 100 of 100 live positions came back, and 0 of 100 imported ones.
- **Cause:** `DroppedRows` kept only the rows after an entry's head, and ignored its commands. Imports and retirements are commands.
- **Fix:** It has an exhaustive switch over `Command`, so a new kind cannot be forgotten. Rows are kept with their kind and the time at which they were logged. Imports are imported again, and a device is retired again unless it has been heard since. A dropped step of a recomputation is only logged as a warning.
- **Wrong guesses:** None.
- **Cost:** A rescue waits until the shard's owner is upgraded. A retirement that got a 503 may be carried out later.
- **Test:** `RescueTest.importedHistoryAndARetirementComeBackAsWhatTheyWere`.
