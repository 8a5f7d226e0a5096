# An erasure changes later visits behind the track filter

- **Found by:** the developer of the erasure, a model, with the twin test.
- **How it showed:** Of 5,000 trips, all 3,750 of a strict operator equalled their twins. In 22 of the other 1,250, a visit over two minutes from the period was added, missing or split.
- **Cause:** There were three. A review judged the track again without the erased positions, and replaced what the live engine had decided with them, even where nothing late had come. When the device's last place was erased, the filter also forgot the noise that it had learned before the period. And the filter learns from every position, so the erased ones do decide some visits minutes later.
- **Fix:** **The first is still open.** A control run for reviews beside an erased period mended 8 of the 22 and broke 11 other trips, three of which lost a visit, so it was taken out. The filter now forgets only places and velocity. For the third cause no fix is possible: trips that differ only within the period have different visits later, and look the same once it is erased.
- **Wrong guesses:** A twin that never gets the period's positions seemed the right yardstick. It is not, since the live engine may have had them.
- **Cost:** None.
- **Test:** `ErasureTwinTest.theFilterKeepsItsNoiseThoughTheLastPlaceIsErased`, which fails without the fix, `alsoBehindTheTrackFilter`, which is expected to fail, and `thePeriodsPositionsDecideVisitsMinutesLater`. All filtered seeds are now compared. A difference passes only if a twin with no erasure, and another way through the period, has it too.

In seed 1957 the comparison of engines failed, though no erased place was left. An erased position's distance had decided whether four repeats after it were noted as leading on. An erasure now drops such notes from the first erased position on.
