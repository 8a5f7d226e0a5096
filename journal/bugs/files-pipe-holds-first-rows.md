# The first rows of a live CSV pipe waited for later ones
- **Found by:** the tester of files and zones, a model, as a lead.
- **How it showed:** Nothing was sent before the third row had come.
- **Cause:** The reader looked at four lines for JSON below a broken line.
- **Fix:** It stops looking at a line that is a CSV header with a latitude and a longitude.
- **Wrong guesses:** None.
- **Cost:** Columns with other names, given by `--column`, still wait for the third row.
- **Test:** `OverlookedTest.aPipesFirstRowDoesNotWaitForLaterOnes`.
