# `reclassify` judges a truck at an old place, ahead of positions that are saved and held
- **Found by:** the tester of the clients' record, a model.
- **How it showed:** a false visit, and 58 s billed for 33 s.
- **Cause:** a forced order did not ask whether the device was held up.
- **Fix:** under rules V3 the order passes over such a device and comes back each second, for the devices that have not been heard since it was given.
- **Wrong guesses:** None.
- **Cost:** one pass over the rows a second while any such wait lasts, and a field in checkpoints under V3.
- **Test:** `PresumedTimesTest.reclassifyingWaitsForThePositionsThatAreHeld`, which fails without the fix. The script then saw the right outcome.
