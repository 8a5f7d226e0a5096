# Beside a date column, `95000.00` is read as seconds since 1970
- **Found by:** the tester of files and zones, a model.
- **How it showed:** An enter was dated 1970-01-02.
- **Cause:** Only whole numbers got their leading zeros back. For anything else the date was thrown away.
- **Fix:** `RowTimes` pads the whole part of a decimal too. In a file, a small number of any other form ends the reading.
- **Wrong guesses:** None.
- **Cost:** A file that begins before 01:00 and has lost its leading zeros is refused, since `1041` has two meanings.
- **Test:** `MisreadTest.aTimeOfDayGoesWithItsDate` and `oneOfNoKnownFormIsRefused`, which fails without the fix.
