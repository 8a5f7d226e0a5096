# One row from a receiver with no date ends a whole file
- **Found by:** the tester of the fixes to the engine and the files, a model.
- **How it showed:** `00/00/00 00:00:00`, a time of 0 beside a date, or milliseconds in 1980 made an upload a 400. Release 0.2.0 did this rightly.
- **Cause:** Each was taken for a doubt about the whole column.
- **Fix:** A date that fits no order is a bad row, 0 is midnight, and digits are a date only if they can be one. After a plain time, a doubtful one costs its own row.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `MisreadTest.aReceiversBlankTimeCostsNoOtherRow` and `norDoesOneOddTimeAmongPlainOnes`, which fails without the fix.
