# The console draws a shape that was never in force as the zone of then
- **Found by:** the tester of the console, a model.
- **How it showed:** After a zone with a pending revision was shrunk, its exit showed the pending shape. So did visits and deleted zones.
- **Cause:** Three places took the revision with the next lower number.
- **Fix:** `lineage` in `revisions.js` gives the revisions that governed, for all three.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `ConsoleIT.aShapeThatWasNeverInForceIsNotShownAsTheZoneOfThen`, which fails without the fix.
