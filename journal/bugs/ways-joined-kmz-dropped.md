# Of joined KMZ files, all but one are dropped
- **Found by:** the tester of the ways in, a model.
- **How it showed:** `cat north.kmz south.kmz` was imported with no warning, and only one zone was saved.
- **Cause:** A ZIP reader takes one archive, and passes over what lies before or after it.
- **Fix:** `ZipArchives` finds where each archive starts from its closing record, and reads them in order, up to 1,000.
- **Wrong guesses:** None.
- **Cost:** A second temporary file for each archive.
- **Test:** `JoinedInputTest.joinedKmzFilesAreAllRead`, which fails without the fix. The script is right afterwards.
