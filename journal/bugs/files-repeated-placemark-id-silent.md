# Placemarks or Features that share an id replace one another
- **Found by:** the tester of files and zones, a model.
- **How it showed:** Of two layers that each counted from `ID_00000`, only the second was kept.
- **Cause:** A format's own ids were never noted.
- **Fix:** They are noted with their names and shapes. One that comes again with both changed, with no date or revision, is a bad zone. An id that is made from a name avoids them.
- **Wrong guesses:** At first a new name alone was refused, which broke files that rename a zone.
- **Cost:** 24 more bytes for each zone while a file is read.
- **Test:** `MisreadTest.twoPlacesWithOneIdDoNotReplaceEachOther`, which fails without the fix.
