# One late position waited for three hours

- **Found by:** the tester of recorded runs, a model.
- **How it showed:** An hourly tracker with no `seq` sent the one position that it had missed. Its visit stayed uncorrected.
- **Cause:** A lone old position was held for three intervals, in case it began a new clock.
- **Fix:** One that just fills its gap, and comes alone and out of its device's turn, is late at once.
- **Wrong guesses:** Applied amid a batch, that cost two of 20,000 journeys.
- **Cost:** None known.
- **Test:** `EarlierTripTest.anHourlyPositionThatFillsItsGapIsNotHeldForHours`, which fails without the fix.
