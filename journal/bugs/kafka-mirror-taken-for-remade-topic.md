# A mirrored Kafka topic was read again from its start
- **Found by:** a tester, a model, as a lead.
- **How it showed:** An offset that a mirror had translated was thrown away, and the failure said that the topic was deleted. Shown on a committed offset alone, not on two clusters.
- **Cause:** MirrorMaker copies an offset's metadata, which names the first cluster's id for the topic.
- **Fix:** The metadata names the cluster too. An offset whose note is of another cluster is taken as it is, without the note's own offsets. The failure says that the source has moved.
- **Wrong guesses:** None.
- **Cost:** One more question to the brokers when a reader starts. Rows that were saved beyond a refused device are saved again after the move.
- **Test:** `KafkaPlaceTest.anOffsetThatAMirrorHasTranslatedIsTakenWithoutItsDebts`, which fails without the fix.
