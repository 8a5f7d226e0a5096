# The reference model waits on a wild time that has no fix
- **Found by:** `SimulationTest`, run on new seeds by a model.
- **How it showed:** at seeds 1674 and 3468 the engine presumed an alert and the model did not.
- **Cause:** the model held every wild time until the next position. The manual says that an unusable position never moves the clock, and the engine follows it.
- **Fix:** the model holds only usable ones. The engine is unchanged.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `SimulationTest.aWildTimeWithNoFixIsNotWaitedOn`, which fails without the fix.
