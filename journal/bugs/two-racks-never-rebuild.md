# The second of two racks is never rebuilt

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** The only node of one rack died, and its groups stayed at two copies beside free nodes.
- **Cause:** The planner counted the dead rack, and so allowed only two replicas in the other.
- **Fix:** If only one rack is alive, the others do not count.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `PlannerTest.theSecondOfTwoRacksIsRebuiltInTheFirst`.
