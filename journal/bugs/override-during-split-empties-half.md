# An override in the middle of a split starts one half empty

- **Found by:** a lead from reading the code, and the tester of the operator's tools, both models.
- **How it showed:** The placements named both halves, and the survivor had yet to apply the split, or had missed it. The new half "had no replica left", although the survivor held all of its history. If the placements did not name it yet, it came out of the override with no quorum.
- **Cause:** A shard counted as lost unless some node had a replica of that name. A split that is applied late founds its half with the voters that are gone.
- **Fix:** Reports carry each replica's slots. A half with no replica is first made from the furthest one that still has its slots: `Salvage` judges that replica's log on the side. A replica that passes a split by taking a checkpoint, or is deleted before it, leaves such a copy in `MissedSplits` until the half is seen to have an owner. The override waits until its shards have owners, and carries on each half that turns up without a quorum. Its orders no longer queue behind the node's calls to every group that has no owner. An heir that splits again founds no half that runs elsewhere.
- **Wrong guesses:** Leaving it to the source's heir to split again. In the tester's runs the heir had split, and the replica with the half was set aside, or had caught up by a checkpoint before the override. Letting that one lead for a moment would have had it acknowledge positions that are then lost.
- **Cost:** A confirmed override answers once its shards have owners, or after 20 s more. A replica that missed a split judges its log once more before it catches up. A half that turns up later needs a second override. Where the survivor runs 0.2.0, which tells no slots, the override is [refused](override-empties-group-of-old-survivor.md).
- **Test:** `MembershipTest.anOverrideInTheMiddleOfASplitGoesOnWithBothHalves`, whose three cases fail without the fix. Its shards are toys; `ShardsTest.aReplicaWithNoQuorumGivesAllThatItHasToAHalfThatItNeverSplitOff` and `aReplicaThatCatchesUpPastASplitKeepsTheHalfThatItMissed` have real ones, and `SurveyTest` the choice of replica. The tester's script then lost nothing.
