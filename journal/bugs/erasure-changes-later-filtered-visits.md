# An erasure changes later visits behind the track filter

- **Found by:** the developer of the erasure, a model, with the twin test.
- **How it showed:** Of 5,000 trips, all 3,750 of a strict operator equalled their twins. In 22 of the other 1,250, a visit over two minutes from the period was added, missing or split.
- **Cause:** There were three. A review judged the track again without the erased positions, and replaced what the live engine had decided with them, even where nothing late had come. When the device's last place was erased, the filter also forgot the noise that it had learned before the period. And the filter learns from every position, so the erased ones do decide some visits minutes later.
- **Fix:** Within 512 positions after a hole, a review [merges](../reviews-without-the-past.md), and takes its run's word only within two positions of a late one, or for a presumed exit. Of 500 filtered trips, 8 differed from their twin before, 10 with a plain merge, 6 with a reach of eight positions, and 3 now. A plain merge keeps what the live engine got wrong for lack of late positions, which is why an earlier control run broke 11 trips. A visit that was erased only for an earlier version is taken from the run too. The filter now forgets only places and velocity. For the third cause no fix is possible: trips that differ only within the period have different visits later, and look the same once it is erased.
- **Wrong guesses:** A twin that never gets the period's positions seemed the right yardstick. It is not, since the live engine may have had them.
- **Cost:** None.
- **Test:** `ErasureTwinTest.theFilterKeepsItsNoiseThoughTheLastPlaceIsErased`, which fails without the fix, `alsoBehindTheTrackFilter` and `aVisitThatWasCorrectedOutOfThePeriodComesBack`, which do so too, and `thePeriodsPositionsDecideVisitsMinutesLater`. All filtered seeds are now compared. A difference passes only if a twin with no erasure, and another way through the period, has it too.

In seed 1957 the comparison of engines failed, though no erased place was left. An erased position's distance had decided whether four repeats after it were noted as leading on. An erasure now drops such notes from the first erased position on.
