# A node that was cut off kept its Kafka partitions for five minutes
- **Found by:** the tester of the clients, a model.
- **How it showed:** 17 of 60 trucks had nothing saved after 60 s, and no failure was shown.
- **Cause:** The reader repeated a 503 without end, and without polling, while its heartbeats kept its place in the group. That also held up every rebalance.
- **Fix:** A reader polls, with its partitions paused, while it waits for a save. After 3 s of 503s it shows a failure and leaves the group, and joins again only when the row that it gave up on has been saved. While other nodes read, it shows no failure and tries that row once a minute.
- **Wrong guesses:** Trying the row without pause. Each refusal stands the operator's waits, so they would have stood for as long as one link was cut.
- **Cost:** That row is saved twice. While one shard has no quorum, the whole source waits, as it did before.
- **Test:** `KafkaSourcesIT.aReaderThatCannotSaveLeavesItsGroupUntilItCan`, which fails without the fix. The script is right: all trucks were saved after 12 s, or 20 s with one link cut.
