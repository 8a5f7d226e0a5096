# A very large late backlog gives no visits
- **Found by:** its developer, a model.
- **How it showed:** no visit was recovered if the backlog raised over 250,000 alerts, or its device had since been in 16,384 zones (8, for an operator at a limit).
- **Cause:** a backlog was read in one step with its alerts in memory, and an outage kept a note on the heap for each zone visited since.
- **Fix:** under rules V3 a `Reading` goes on while the operator has credit, and its twin waits in the spill between ticks. The device's later rows wait for it, so metering changes no visit. Notes on zones are `ZoneNotes`, which go to the spill when they are many.
- **Wrong guesses:** None.
- **Cost:** late backlogs now count towards an operator's work. A backlog with a hidden restart is still sorted in memory.
- **Test:** `LateBacklogTest.aVisitIsRecoveredHoweverManyZonesItsDeviceHasSinceBeenIn`, `MeterTest.anOutageIsRememberedThroughVeryManyZonesInLittleHeap` and `aLateBacklogIsReadInPortionsAndBeforeThePositionsThatFollowIt`, which fail without the fix.
- **A looser limit:** the test that an outage is forgotten, with under 2,000 bytes of heap, now runs under V2. Its counterpart for V3 keeps the outage and allows 10,000 bytes. A second reader, a model, pointed that out, and it has not been tightened.
