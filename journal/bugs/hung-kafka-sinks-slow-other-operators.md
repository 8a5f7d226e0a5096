# Kafka sinks with a frozen broker slow other operators' sinks

- **Found by:** the tester of the fixes to order and the connectors, a model.
- **How it showed:** Six sinks to 64 partitions had a frozen broker. Another operator's sound sink fell to between 100 and 300 alerts a second, and was 29 s late after 20 s.
- **Cause:** The [fix for the heap](kafka-sinks-fill-the-heap.md) caused it. `KafkaWindow` gives no sink a share, and one that can borrow nothing may have only one record on its way.
- **Fix:** Open. That fix stays, since without it the nodes die. A sink with one batch could fill it with all its records for one partition.
- **Test:** `KafkaWindowTest.stalledSinksDoNotSlowASoundOneToARecordAtATime`, which is expected to fail.
