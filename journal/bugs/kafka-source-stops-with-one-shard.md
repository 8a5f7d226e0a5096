# A Kafka source stopped while any of its shards had no quorum
- **Found by:** a developer, a model, by reading.
- **How it showed:** Devices of sound shards waited in the topic too. Nothing was lost.
- **Cause:** A reader that cannot save a row gives up its partitions, so that a node which is cut off does not keep them. Every other reader then failed on the same row.
- **Fix:** Before it gives up, a reader has up to nine nodes try to save that row (`KafkaTrials`). If none can, and at least half answer, the shard's rows stay in the topic as one debt for its slots, and the rest go on. The trial is repeated, and once a node succeeds the partition is read again for those slots.
- **Wrong guesses:** At first a shard's debt fell due only when its first row was saved, so one device at a limit would have held up the shard for good.
- **Cost:** The partition still stops for the 15 to 25 s that it takes to find out. The row on trial is saved up to nine times when the shard comes back. The source's waits stand until the debt is paid, on all shards, as they did while it stopped. Nodes of 0.2.0 do not answer a trial.
- **A full disk** is found out in the same way. With two of five disks full, the other shards' devices went on after 17 s, and all rows were saved once there was room.
- **Test:** `KafkaStrandedIT` and `KafkaSaverTest.aShardWithNoQuorumStopsOnlyItsOwnDevices`, which fail without the fix, and `KafkaPlaceTest`.
