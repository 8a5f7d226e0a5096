# A stay outlasts `linger_s` with no linger
- **Found by:** a tester of release 0.2.0, a model, as a lead. A unit test then showed it.
- **How it showed:** a truck drove out, paused in the margin while its linger fell due, and drove on.
- **Cause:** the linger was held back for a tentative exit, and the exit was then dated to the position beyond the margin.
- **Fix:** under rules V3 that exit is dated to the leaving, as it would have been had the truck stayed there. If it is retired there, and so judged to be still in the zone, the linger fires first.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `PresumedTimesTest.aTruckWhoseLingerWasHeldBackAsItLeftExitsWhereItLeft` and `oneThatIsRetiredThereGetsThatLinger`, which fail without the fix.
