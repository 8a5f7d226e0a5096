# A KMZ with a backup copy of its KML gives every zone twice
- **Found by:** a tester of the fixes to files and zones, a model.
- **How it showed:** Each zone came again under its name and a hash. Release 0.2.0 read only the first file.
- **Cause:** The fix for layers reads every KML file of the archive.
- **Fix:** In a file that no link leads to, a Placemark is left out if an earlier file has one of its name at its place, and a warning names the file (`KmzCopies`). A zone that only the backup has is still read.
- **Wrong guesses:** None.
- **Cost:** About 80 bytes for each Placemark of a KMZ.
- **Test:** `JoinedInputTest.aBackupInAKmzAddsNoSecondZone`, which fails without the fix.
