# A trip after a step of the clock was taken for the past

- **Found by:** a tester of the engine's fixes, a model.
- **How it showed:** A logger with no `seq` had its clock set back three hours between two uploads. The second trip raised no alerts.
- **Cause:** The fix for [earlier round trips](late-round-trip-reverses-state.md) did not look at places.
- **Fix:** With no `seq`, a run that begins at the last place and ends elsewhere is left to the search, as it was before.
- **Cost:** The outward trip of a shuttle that is uploaded after its return sends the same, and is judged as new.
- **Test:** `EarlierTripTest.aTripThatDrivesOnToAnotherPlaceIsByANewClock`, which fails without the fix.
