# A logger's `N/S` and `E/W` columns are ignored
- **Found by:** the tester of files and zones, a model.
- **How it showed:** A trip at 0.1 W visited a yard at 0.1 E.
- **Cause:** No field stood for a hemisphere.
- **Fix:** `Hemispheres` applies a letter from a column of such a name, or from the two columns after the coordinates. Zones in CSV get the same.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `MisreadTest.aHemisphereMayStandInAColumnOfItsOwn`, which fails without the fix.
