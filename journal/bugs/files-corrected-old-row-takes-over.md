# Mending an older row of a dated table puts that old shape in force
- **Found by:** the tester of files and zones, a model.
- **How it showed:** After the January row was mended, 100 m governed in September, where the file says 500 m.
- **Cause:** The June row was passed over as known, although the new January revision overrode it.
- **Fix:** Once a state makes a revision, those after it do too. A dated state is known only while no later dated revision has overridden it, so A, B, A with one date makes three.
- **Wrong guesses:** None.
- **Cost:** Part of record kind 6.
- **Test:** `RepeatedImportTest.mendingARowOfADatedTableLeavesItsLastRowInForce` and `aZoneWithAFixedDateCanBeChangedBack`. The script is right afterwards.
