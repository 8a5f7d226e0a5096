# Dates written as digits are read as times since 1970
- **Found by:** the tester of files and zones, a model.
- **How it showed:** `20260302081000` fell in 2612, a spreadsheet's day number in 1970, and an `effective_at` of `20990301` was in force at once.
- **Cause:** Every plain number was a time since 1970.
- **Fix:** In files, flags and periods, 12 or 14 digits that spell a date and time are that. A first time or an `effective_at` that could be a day is refused.
- **Wrong guesses:** None.
- **Cost:** A file whose first time is 36,526 to 73,050 seconds after 1970 is refused.
- **Test:** `MisreadTest.digitsThatSpellADateAreThatDate` and `aDayIsNotTakenForSeconds`, which fails without the fix.
