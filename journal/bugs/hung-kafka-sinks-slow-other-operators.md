# Kafka sinks with a frozen broker slow other operators' sinks

- **Found by:** the tester of the fixes to order and the connectors, a model.
- **How it showed:** Six sinks to 64 partitions had a frozen broker. Another operator's sound sink fell to between 100 and 300 alerts a second, and was 29 s late after 20 s.
- **Cause:** The [fix for the heap](kafka-sinks-fill-the-heap.md) caused it. `KafkaWindow` took each record for a batch, gave no sink a share, and left a stalled sink its batches.
- **Fix:** A page is sent partition by partition, and the window counts partitions, so even one batch is filled. A sink borrows no more than it leaves free. One that has more than that and gets no answer for 5 s closes its producer, and borrows again only after an answer.
- **Wrong guesses:** A share alone is not enough, since a dozen stalled sinks still take everything between them.
- **Cost:** While that memory is short, a broker's pause of 5 s repeats alerts, and a new sink's first batch goes alone.
- **Test:** `KafkaWindowTest.stalledSinksDoNotSlowASoundOneToARecordAtATime`, which used to fail. In the script, the sound broker then had all 10,000 alerts when the last was raised.
