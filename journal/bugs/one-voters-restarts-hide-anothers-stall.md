# A shard elects nobody for two minutes, and only the sound voter is restarted

- **Found by:** a developer, a model, in a run of CI on a machine with a load of 200.
- **How it showed:** In `ManyNodesIT`, a voter came back and caught up, and four seconds later its leader was killed. The two that were left had equal logs, and elected nobody until the test gave up. `StallWatch` restarted one of them four times, and never the one that had come back.
- **Cause:** That replica had been killed as the leader, with entries that nobody else had, and both of its fellows were replaced while it was down. One append then overruled its entries and brought the changes of voters. Ratis 3.3.0 adopts an append's changes first, and on truncating drops every change from that index on, the new ones too. So the replica had the right log and the old voters. It asked two deleted replicas for votes, refused the true voter as a stranger with no longer log, and saw no majority for which `StallWatch` would have restarted it.
- **Fix:** After each append, `LoggedVoters` adopts the changes in the log that Ratis has forgotten. By reading, an append that repeats entries loses later changes in the same way, and the same code mends that.
- **Wrong guesses:** Lack of CPU. Then that each restart of one voter set the other's count back; `StallCount` no longer allows that, but it was not the cause. Then a deadlock in the inbox, and an entry that was never synced. The failed run's folders pointed elsewhere: all three logs ended at entry 527 in term 8, so no pre-vote had ever passed, and the sound voter was refused at once and not by a time-out.
- **Cost:** None. Voters never change in `FaultSchedulesTest`, which is why its seeds could not find this.
- **Test:** `RaftGroupTest.aReplicaKnowsTheVotersThatCameInPlaceOfItsOverruledEntries`, which fails without the fix.
