# Any edit of a bay, even of its name, loses the stop of a truck that has just arrived
- **Found by:** the tester of the alert rules, a model.
- **How it showed:** no visit at all, or one that began ten minutes late.
- **Cause:** `Bays.enter` left a revised bay to `Edits`, which logs nothing for a place that was inside before too.
- **Fix:** under rules V3 the stop is entered under the present revision, dated back if the bay was at that place when it began. Otherwise it is entered at the last position. An exit that an edit explains moves the stop's start, so that visits cannot overlap.
- **Wrong guesses:** moving the start only if the revision that was left was small let a pair go back in `seq`, at `SimulationTest` seed 1004.
- **Cost:** a bay that an edit puts beside a waiting truck, not over it, is entered up to five minutes late.
- **Test:** `SavedAgainTest.aBayThatIsRenamedKeepsTheStopThatHasBegunInIt` and `EditIndifferenceTest.savingAZoneAgainChangesNoVisitAndNoLinger`, which fail without the fix. The script then saw the right outcome.
