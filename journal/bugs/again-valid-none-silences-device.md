# A `valid` of `None` makes every position unusable
- **Found by:** the tester of the fixes to the engine and the files, a model.
- **How it showed:** A file written by Python gave no alerts. Release 0.2.0 did this rightly.
- **Cause:** GPX's `none` was matched in any case.
- **Fix:** `None` means not known, as in other columns.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `MisreadTest.aFixThatIsMarkedInvalidIsNotBelieved`, which fails without the fix.
