# Following `send`'s advice to add `--date-order` loses the first twelve days' visits
- **Found by:** the tester of files and zones, a model.
- **How it showed:** 20 of 31 visits were logged after the second send.
- **Cause:** An ambiguous date was the fault of one row. Later rows were saved, so the refused ones came late when they were sent again.
- **Fix:** A doubt about a whole column (`FormatException.Unsettled`) ends the reading of a file. Messages from trackers still lose only that row.
- **Wrong guesses:** None.
- **Cost:** Such a file saves nothing after that row until the flag is given.
- **Test:** `MisreadTest.aDateThatNeedsItsOrderEndsAFileBeforeLaterRowsOvertakeIt`, which fails without the fix.
