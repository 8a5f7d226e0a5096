# What follows the first complete geometry in a cell is dropped
- **Found by:** the tester of files and zones, a model.
- **How it showed:** Of `POLYGON(A), POLYGON(B)` only A was stored.
- **Cause:** The parsers stop after one geometry.
- **Fix:** Anything after it makes a bad zone, for WKT and GeoJSON.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `MisreadTest.nothingMayFollowTheShapeInACell`, which fails without the fix.
