# A backlog after an erasure gives a visit that spans the period

- **Found by:** the tester of the clients' record, a model.
- **How it showed:** A query for just the erased period listed a visit to a clinic.
- **Cause:** Only the backlog's rows were sifted, and not what was decided from the rest.
- **Fix:** The engine ends such a stay at the position that carries it over the period, and the shard hides its enter.
- **Wrong guesses:** None.
- **Cost:** A shard that has any erasure looks up the device of each group of alerts. An enter from an earlier entry is hidden but stays in the files.
- **Test:** `ErasureNotesTest.aStayThatABacklogCarriesOverThePeriodIsNotShown`, which fails without the fix. The script is right.
