# A KMZ's distinct zone is dropped as a copy
- **Found by:** the tester of the ways in, a model.
- **How it showed:** One KMZ had a "Depot" in Gdansk and in Krakow. A second had one in Lodz, which was left out with a warning, even with an id of its own.
- **Cause:** `KmzCopies` kept one box round all Placemarks of a name, and ignored a named Placemark's id.
- **Fix:** It keeps each one's box. A copy has the same name and id, and meets one of those boxes.
- **Wrong guesses:** Asking for its centre in a box. The backup of a zone that was since cut to under half then replaced it.
- **Cost:** A few hundred bytes for each name in a KMZ. A neighbour of the same name and id whose box touches is still taken for a copy, with a warning. A backup layer whose Placemarks were given other ids [was then doubled](kmz-backup-with-other-ids.md).
- **Test:** `JoinedInputTest.aZoneThatOnlySharesItsNameWithEarlierOnesIsNoCopy`, which fails without the fix.
- **In 0.4.0:** A namesake whose box touches is a copy only if it lies on nearly the same ground. Otherwise it is a bad zone, by name. So the backup of a zone that was since redrawn now needs `--skip-invalid`, which gives the result that it gave before. The test is `JoinedInputTest.aNamesakeThatMeetsAZoneInAnotherShapeIsRefusedByName`.
