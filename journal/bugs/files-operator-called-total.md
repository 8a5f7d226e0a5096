# The last row of an operator called `Total` was refused
- **Found by:** the tester of files and zones, a model, as a lead.
- **How it showed:** It was taken for a spreadsheet's totals if any of its cells was empty.
- **Cause:** Only the first cell's text was looked at.
- **Fix:** Under `operator`, a row that names its device or zone is not a sum.
- **Wrong guesses:** None.
- **Cost:** A device or zone called `Total` in the first column of a last row with an empty cell is still refused, by name: a sum looks the same.
- **Test:** `OverlookedTest.anOperatorMayBeCalledTotal`.
