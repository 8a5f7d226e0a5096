# `--restore` is ignored while a node of the old cluster runs

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** Machines were restored one by one. The first two took the dead cluster's view from the survivor, and nothing was restored.
- **Cause:** `Discovery` compared the backup only with clusters that were not in `--join`.
- **Fix:** It compares with any cluster that has a member at the node's address. A backup that can no longer be read is still passed over when the node joins.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `MembershipTest.aWipedMemberRejoinsOnlyWithTheBackupThatItsClusterBeganFrom`.
