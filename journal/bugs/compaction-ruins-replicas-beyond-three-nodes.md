# A compaction makes sound replicas set themselves aside

- **Found by:** the tester of the core, a model.
- **How it showed:** On seven healthy nodes with a retention, one compaction took the quorum of 2 of 14 shards for good.
- **Cause:** `Puller` served records from the current generation only. A node moves to the next generation as it applies the record that ends one, so no node could serve that record. A node outside the catalog group then took the new snapshot, and its old generation stayed short. `Catalog.zonesAt` called that damage. Every test of compaction had three nodes, all in the catalog group.
- **Fix:** Records are served from every generation that is still needed. A node takes a snapshot past such a generation only if no member gives its records, and then goes on asking for them. A replica whose node lacks a version restarts and waits. It is set aside only if the cluster has agreed that no replica needs that version, which shows that it is stale. A blank replica now holds that agreement back, since it may yet go on from an old copy.
  A replica that 0.4.0 set aside for this reason comes back as the voter that it was, if it has been blank since, its shard has no owner, and the placement still lists it. To Raft it has only been down. The last condition keeps two old voters from forming a quorum beside the heir of an override.
  If all three replicas were blank, 0.4.0 deleted the old generation on every node. The nodes that need it still have most of it as `set-aside.journal`, and `RetoldEnd` makes the missing versions from the next generation.
- **Wrong guesses:** I first took it that the catalog group would always still have the old generation in a stopped cluster. That holds only while some replica keeps an old checkpoint.
- **Cost:** The catalog does not shrink while any replica is blank.
- **Test:** `CatalogTest.aNodeThatOnlyPullsGetsEveryGenerationThatShardsMayNeed` and `versionsThatASnapshotPassedOverAreNoDamageAndAreFetchedLater`, `MembershipTest.aShardWhoseReplicasOnlyLackedZonesComesBackByItself`, and `GenerationsTest.aGenerationThatWasSetAsideUnfinishedComesBackWithTheSameRevisions`. Seven nodes that 0.4.0 had stopped in this way were healthy 20 s after a start with the fix, with 200 of 200 positions and alerts.
