# A node of 0.2.0 joins an upgraded cluster, and is given shards

- **Found by:** a review of the code, by a model.
- **How it showed:** A node of 0.2.0 joined three of 0.3.0. Within 25 s it had nine replicas and owned three shards, and the cluster was `healthy`.
- **Cause:** The level only ever waited for members. Nothing kept a later one out, or from being planned for.
- **Fix:** A node that does not know the cluster's level is refused at its greeting, and founders wait for one of an older release. A member that is too old all the same counts as dead for the planner.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `DiscoveryTest.aNodeOfTooOldAReleaseIsNotLetIn`, `noClusterIsFoundedWithANodeOfAnOlderRelease` and `SurveyTest.nothingIsLeftToMoveToANodeOfTooOldARelease`, which fail without the fix.
