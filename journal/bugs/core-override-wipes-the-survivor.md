# `cluster override` deletes the one surviving replica

- **Found by:** the tester of the core, a model.
- **How it showed:** The survivor had joined its groups and restarted. Every group "had no replica left", and started again empty.
- **Cause:** A replica counted by what it had applied, which after a restart with no quorum is only its checkpoint. Losers were deleted, and one missed report barred a node.
- **Fix:** Reports carry the end of each log, and `Remains` ranks and counts by that, on every node. Other replicas are set aside, and `cluster override --data DIR --replica GROUP` brings one back as a new voter. The survey is made under the lock, and after three seconds of calls. A node that runs but cannot report, or cannot open its replica, has the override refused. A replica that has an owner by then refuses its order.
- **Wrong guesses:** Bringing a copy back with its list of founders: Ratis refuses a replica that is not on its own list.
- **Cost:** A confirmed override takes 3 s longer. Reports have new fields. Where a node of 0.2.0 holds a replica, ranking goes by what is applied, and that node deletes where others set aside.
- **Test:** `MembershipTest.anOverrideGoesOnFromANodeThatJoinedAndHasSinceRestarted`, `anOverrideIsRefusedWhileANodeCannotReadItsReplica`, `anOverrideBarsNoNodeThatIsStillStarting`, and the two tests of survivors in `SurveyTest`, which fail without the fix. `RaftGroupTest.aCopyThatWasSetAsideComesBackAsANewVoter`. The script is right afterwards.
