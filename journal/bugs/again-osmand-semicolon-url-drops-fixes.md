# OsmAnd URLs that are joined by `;` or `&amp;` get 200 and save nothing
- **Found by:** the tester of the fixes to the server, a model.
- **How it showed:** Each fix was counted as malformed. Release 0.2.0 saved them.
- **Cause:** To keep a semicolon within an id, queries were no longer split at any.
- **Fix:** A semicolon that is followed by a name and `=` joins parameters.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `OsmAndQueryTest.anIdIsTakenAsItWasSent`, which fails without the fix.
