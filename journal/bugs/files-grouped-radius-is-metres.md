# Beside decimal commas, a radius of `1.500` is one and a half metres
- **Found by:** the tester of files and zones, a model.
- **How it showed:** A zone was a thousand times too small.
- **Cause:** Only semicolons counted as a sign of decimal commas.
- **Fix:** A comma in the row's own coordinates counts too, also for a position's accuracy and speed.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `MisreadTest.besideDecimalCommasADotMayGroup`, which fails without the fix.
