# An edit restarts a shallow enter, and hides a bay from its neighbours
- **Found by:** a tester of release 0.2.0, a model, as a lead. A unit test then showed it.
- **How it showed:** an enter dated to the edit and not to the arrival; a truck in two bays at once.
- **Cause:** `Borderline.stands` dropped a tentative at any new revision or pin, and `Bays.row` left out pinned bays.
- **Fix:** under rules V3 a tentative enter goes on under a revision that has the same shape or holds its place, and a row has each pinned bay by its pin.
- **Wrong guesses:** `Docks` left out pinned zones too, which `EditIndifferenceTest` showed at seed 5433. It now keeps one that is open with the same shape.
- **Cost:** None known.
- **Test:** `SavedAgainTest.aShallowEnterIsDatedBackAcrossARename` and `aBayThatAnEditHasReachedAheadOfTheBacklogIsStillARival`, which fail without the fix.
