# `cluster remove` has a node delete replicas that were never copied

- **Found by:** the tester of the core, a model.
- **How it showed:** A live node of four was removed while another restarted. Four groups were cut to two voters, and sound copies were deleted.
- **Cause:** With no taker up, `Planner.repaired` took a leaving node out of the placement, dead or alive.
- **Fix:** A replica goes with no successor only if its node is barred, or a full set of other replicas is up. A dead node waits too: dropping its vote gains nothing, and it may come back with the last copy.
- **Wrong guesses:** None.
- **Cost:** A removal does not end until some node can take the replicas.
- **Test:** `PlannerTest.aRemovalWaitsForANodeThatCanTakeTheReplicas`, which fails without the fix. The script is right afterwards.
