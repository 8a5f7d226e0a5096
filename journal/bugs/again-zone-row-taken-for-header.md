# A row of zones with a cell such as `Polygon` is taken for a header
- **Found by:** the tester of the fixes to the engine and the files, a model.
- **How it showed:** The zone was dropped with a 200, and the rows below it were refused. Release 0.2.0 did this rightly.
- **Cause:** One name for a shape was enough to pass for a later header.
- **Fix:** Such a line must also have most of its names from the last header.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `JoinedInputTest.aZoneIsNoHeaderForACellThatCouldNameAShape`, which fails without the fix.
