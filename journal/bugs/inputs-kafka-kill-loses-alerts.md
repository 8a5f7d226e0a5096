# Killing a node lost alerts of devices that come through Kafka
- **Found by:** the tester of the ways in, a model.
- **How it showed:** After one `kill -9`, 2 to 14 of 3,600 alerts were missing, and none of their twins by HTTP.
- **Cause:** Waits stood 3 s for the dead node, but nobody read its partitions for about 7 s. Nothing that lay unread in Kafka counted as our delay.
- **Fix:** After an outage, the waits of each source's operators stand for the consumers' session time-out as well (`KafkaOutages`). A consumer also reports the time that its partitions are being moved, and how long its next record has lain (`KafkaLag`).
- **Wrong guesses:** None.
- **Cost:** Those operators' waits stand about 11 s after any node's death, also if it read no source.
- **Test:** `KafkaDelayTest`, which tests the two new classes alone. The script is right.
