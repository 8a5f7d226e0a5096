# A retention that has been lifted still erases history on a node whose view is stale

- **Found by:** the tester of the clients' record, a model.
- **How it showed:** While another node's disk hung, positions and alerts expired by a retention that had been lifted 7 s before.
- **Cause:** `Expiry` built its order from the node's copy of the policy, and let positions go when that could not be confirmed.
- **Fix:** The order is built from the policy that the control group has just confirmed.
- **Wrong guesses:** None.
- **Cost:** While the control group is down, positions do not expire either.
- **Test:** `UnconfirmedRetentionTest.nothingExpiresByARetentionThatMayHaveBeenLifted`, which fails without the fix. The script then gave no loss.
