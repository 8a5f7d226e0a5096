# A Kafka topic that was deleted and made again had its first records skipped
- **Found by:** the tester of the ways in, a model.
- **How it showed:** 200 of 300 records were saved, and all were committed, with no failure shown.
- **Cause:** Kafka's consumer knows a topic by name, and the old offset was valid in the new log.
- **Fix:** A reader asks for the topic's id before it saves each batch, and starts again if that has changed. Each commit names the id in its metadata, so an offset of the old topic is never trusted. The table `source-origins` holds the id too, and a change shows as a `failure`.
- **Wrong guesses:** None.
- **Cost:** An admin client for each reader, and a round trip for each batch. A source needs the control group once, when it first meets its topic. Brokers before Kafka 2.8 have no ids, and are as they were.
- **Test:** `KafkaSourcesIT.aRemadeTopicIsReadFromItsStart`, which fails without the fix. The script is right.
