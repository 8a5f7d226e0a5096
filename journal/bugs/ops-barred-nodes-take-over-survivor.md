# Barred nodes that return while the survivor is away take over its logs

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** Two barred nodes elected leaders while the survivor was paused. It took their entries, they then set their data aside, and its groups never had a quorum again.
- **Cause:** Only heartbeats checked the bar, once a second. Raft took entries and votes from anyone.
- **Fix:** Replicas refuse entries and votes from barred nodes, and the heir saves the bar before it goes on alone. A quorum is reckoned from the voters in the log, so a second override mends a group that is already in this state.
- **Wrong guesses:** A leap of the term was weighed and not built: the barred replicas would learn it from the first refusal, and go one higher.
- **Cost:** None known.
- **Test:** `RaftGroupTest.barredReplicasThatElectOneAnotherDoNotTakeOverTheSurvivor`, which fails without the fix. The script is right afterwards.
