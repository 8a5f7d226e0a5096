# A KMZ with an accented image name is refused as damaged
- **Found by:** the tester of the fixes to the engine and the files, a model.
- **How it showed:** An archive from Windows got a 400. Release 0.2.0 did this rightly.
- **Cause:** Reading every layer means reading every name, and the names were decoded as UTF-8.
- **Fix:** Names that are not marked as UTF-8 are read as Latin-1.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `JoinedInputTest.soIsEveryLayerOfAKmz`, which fails without the fix.
