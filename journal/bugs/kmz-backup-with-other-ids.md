# A KMZ's backup layer doubles a zone whose Placemark has another id there
- **Found by:** the tester of the fixes to the ways in, a model.
- **How it showed:** Each zone came twice, and so did its alerts. Release 0.2.0 read only the first layer.
- **Cause:** A copy [had to have the same id](ways-kmz-distinct-zone-taken-for-copy.md), and some programs make up new ones at each export.
- **Fix:** A Placemark with another id is a copy too if all its properties are the same and it lies on nearly the same ground: the areas are within a fifth, and the centres and the sides, in eight directions, are less than the shape's width apart.
- **Wrong guesses:** Comparing only boxes and centres. The tester of this fix, a model, showed that it dropped one of two slanted carriageways 340 m apart. A test asserted that two Placemarks which differ in nothing but their ids are two zones. It now asserts that of neighbours, of a zone within another, and of zones with other properties.
- **Cost:** A second index while a KMZ is read. A Placemark with another id and also other properties or ground is taken for another zone.
- **Test:** `JoinedInputTest.aBackupMayGiveItsPlacemarksOtherIds`, which fails without the fix, and `aSlantedZoneIsNoCopyOfOneThatOnlySharesItsBounds`.
