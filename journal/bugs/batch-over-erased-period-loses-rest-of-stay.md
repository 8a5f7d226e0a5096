# A backlog that spans an erased period loses the rest of its stay

- **Found by:** a tester of this change, a model.
- **How it showed:** Five minutes were erased. The 100 minutes after them had no visit if they came in the same request.
- **Cause:** The first fix ended such a stay only after the whole entry had been judged.
- **Fix:** `ErasedCrossings` ends it just before the first position after the period is judged.
- **Wrong guesses:** The first test asserted that loss, as if it were allowed.
- **Cost:** One comparison for each position, in a shard that has an erased device.
- **Test:** `ErasureNotesTest.aStayThatABacklogCarriesOverThePeriodIsNotShown`, which fails without the fix.
