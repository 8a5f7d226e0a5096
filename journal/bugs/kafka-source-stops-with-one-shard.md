# Open: a Kafka source stops while any of its shards has no quorum
- **Found by:** a developer, a model, by reading.
- **How it showed:** Devices of sound shards wait in the topic too. Nothing is lost.
- **Cause:** A reader that cannot save a row gives up its partitions, so that a node which is cut off does not keep them. Every other reader then fails on the same row.
- **Fix:** None, and none was built. Leaving those devices in the topic, as for a limit, needs a reader to know that no node can save them. It also refuses far more devices than [a note can hold](kafka-many-refused-devices-repeat-rows.md).
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `KafkaSaverTest.aShardWithNoQuorumStopsOnlyItsOwnDevices`, marked as a known bug.
