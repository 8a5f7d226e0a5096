# An override of the control group dropped changes that a survivor held
- **Found by:** a tester, a model, as a lead; reproduced by a developer, a model.
- **How it showed:** One of three nodes was paused, a key was revoked, and the other two were killed. The survivor thawed and took the revocation into its log. After `cluster override`, the key worked again.
- **Cause:** The group went on from the view of the node that was asked, raised above all others. That lacked what another survivor had heard, and what the heir had logged without learning that it was committed. A sink, a limit or a retention could be lost in the same way.
- **Fix:** The node first fetches the view of every node that runs, and refuses while one does not answer. It then adds the later writes in the heir's whole log. Members and placements stay as surveyed, since the override's plan rests on them.
- **Cost:** The heir reads its control log once. While a member may run 0.2.0, the log is not read. A revocation that reached no survivor is lost with the disks that held it. So the override also suspends all operators' keys, in the same view, until [an administrator has checked them](../waiting-for-an-administrator.md). Letting them go on sending would have let a thief forge positions. The admin key cannot be suspended, since it gives that word.
- **Test:** The first two of `OverriddenControlTest`, which fail without the fix. Its `ARevocationThatNoSurvivorHeard` shows that the rest cannot be told from a sound key, and that the keys are suspended. `WaitsIT` goes through the commands. On real nodes the key got 200 before, and 401 after.
