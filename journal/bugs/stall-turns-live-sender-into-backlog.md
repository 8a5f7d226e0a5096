# After a stall a live sender was taken for backlog, and its waits ran on
- **Found by:** a study of scale, by a model.
- **How it showed:** One batch that spanned over 60 s, for another shard, decided whether a truck got an enter and an exit or no alert at all. It is the likely cause of the changed alerts in [many-shards-starve-small-nodes](many-shards-starve-small-nodes.md).
- **Cause:** A stalled lane gathered minutes of rows in one batch, dated by the newest, so most seemed to have been old when the sender got them. That verdict stuck to all the sender's late batches, and a backlog sender stopped no live wait, even in an outage.
- **Fix:** Five places had the fault. A row is old only if it came after a much newer one, or nothing in its batch was live (`FlowKey.ofBatch`), which also serves old clients and a node's own lanes. The verdict sticks only after 128 KiB more backlog than live rows (`SenderKind`), since one real backlog in a stall did the same harm. A sender whose last batch was backlog counts as unheard in an outage. The client closes a batch after 5 s of rows. And a Kafka row's age counts from its record's timestamp, for up to 15 minutes.
- **Wrong guesses:** Dating a batch by the lane's previous one. A new connection has none, and a stall is when senders reconnect.
- **Checked:** One run with 160 shards on four cores kept promises 1 to 4 and 6 on 318,940 positions, with alerts up to 52 s late. Nine devices differed after a presumed alert, which promise 6 allows; the generator was up to 3.3 s late. The original 15 devices' log was not replayed, so their cause is still an inference.
- **Cost:** A Kafka source that is under 15 minutes behind now lengthens its operators' live waits until it has caught up. Live rows behind a storm of their own sender's backlog still lengthen none, [by choice](../our-delay.md#wrong-guesses).
- **Test:** `FlowKeyTest`, `BinaryProtocolTest.aLittleBacklogDoesNotExplainWhyALiveSenderIsLate`, `WaitClockTest.butAnOutageStopsThemThoughTheSendersLastBatchWasBacklog`, `ShardLaneTest.butNoBatchSpansMoreThanAFewSecondsOfAStall` and `KafkaDelayTest.rowsThatAgedInTheTopicWhileWeStalledAreLive`.
