# A truck that leaves as its zone is saved, and parks just outside, never exits
- **Found by:** the tester of the alert rules, a model.
- **How it showed:** an open visit and a false linger.
- **Cause:** `Judge` noted no tentative exit for a revised pair.
- **Fix:** under rules V3 it notes one whenever the last place was inside the new shape.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `SavedAgainTest.aTruckThatLeavesAsItsZoneIsSavedAndParksOutsideExits`, which fails without the fix. The script then saw the right outcome.
