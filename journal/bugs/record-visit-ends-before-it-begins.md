# After a presumed reclassification, a backlog gives visits that end before they begin, or overlap
- **Found by:** the tester of the clients' record, a model.
- **How it showed:** an exit 5 s before its enter, and 54 s of dwell in 49 s.
- **Cause:** a pin kept its revision but not the time of its alert, so older positions moved the pair.
- **Fix:** under rules V3 `PairTimes` keeps that time. Positions from before the edit pass the pair by, and the last of them is reclassified in turn. `Transitions` dates no alert before its pair's last, which also covers recordings and edits dated in the past.
- **Wrong guesses:** keeping 64 times for each device broke the bound on memory in `MeterTest`. More than 32 zones now share one time.
- **Cost:** a field in checkpoints under V3. A presumed enter that proves untrue is a visit of no length. If a recording is paused at an edit, that pair's alerts keep the presumed time until the recording passes it.
- **Test:** `PresumedTimesTest.aBacklogEndsNoVisitBeforeTheEditThatOpenedIt`, the four after it, and `EditIndifferenceTest.noPairGoesBackInTimeOrRevisionWhateverIsPresumed`, which fail without the fix. The script then saw the right outcome.
