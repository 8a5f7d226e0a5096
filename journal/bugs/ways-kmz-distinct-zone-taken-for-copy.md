# A KMZ's distinct zone is dropped as a copy
- **Found by:** the tester of the ways in, a model.
- **How it showed:** One KMZ had a "Depot" in Gdansk and in Krakow. A second had one in Lodz, which was left out with a warning, even with an id of its own.
- **Cause:** `KmzCopies` kept one box round all Placemarks of a name, and ignored a named Placemark's id.
- **Fix:** It keeps each one's box. A copy has the same name and id, and its centre in one of those boxes, so a neighbour that only touches is none.
- **Wrong guesses:** None.
- **Cost:** A few hundred bytes for each name in a KMZ. A backup's zone that has since moved by over half its width is read as a second zone.
- **Test:** `JoinedInputTest.aZoneThatOnlySharesItsNameWithEarlierOnesIsNoCopy`, which fails without the fix.
