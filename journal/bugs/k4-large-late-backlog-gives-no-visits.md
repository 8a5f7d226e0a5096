# A very large late backlog gives no visits (open)
- **Found by:** its developer, a model.
- **How it showed:** no visit is recovered if the backlog raises over 250,000 alerts, or its device has since been in 16,384 zones (8, for an operator at a limit).
- **Cause:** a backlog is read in one step with its alerts in memory, and an outage keeps a note on the heap for each zone visited since.
- **Fix:** none yet. It needs reading in metered portions, with the twin and the notes in the spill. Lifting the limits alone would let one device fill a node's heap.
- **Wrong guesses:** None. It was not attempted.
- **Cost:** None known.
- **Test:** `LateBacklogTest.aVisitIsRecoveredHoweverManyZonesItsDeviceHasSinceBeenIn`, marked as a known bug.
