# Another operator's compaction blocks a recomputation

- **Found by:** the tester of everyday use, a model.
- **How it showed:** A new operator's imported history could not be recomputed, although nothing of its own was dropped.
- **Cause:** `KeptPast` went by the horizon of the whole catalog.
- **Fix:** Imported rows meet the undated revisions of the day of their import, so only dates matter before the horizon. A snapshot keeps, for each operator, the latest `effective_at` that a horizon has passed, and a period may begin there.
- **Wrong guesses:** I first meant to ask only whether the operator is newer than the horizon. That would have held until the next compaction.
- **Cost:** A compaction reads the flags of each revision once more. An operator that existed at a compaction by 0.4.0 stays bound by that horizon.
- **Test:** `GenerationsTest.anOperatorsPastIsWholeBackToTheLastOfItsOwnDatesThatAHorizonHasPassed`.
