# A Kafka source's own repeat brought erased positions back
- **Found by:** the tester of the clients and connectors, a model.
- **How it showed:** Five rows with a `seq` and no `time` were produced once and saved. The broker died before the source had committed, and the van was erased. When the broker was back, all five were readable again, and the van had a new `enter`.
- **Cause:** A row with no time is dated by its arrival, so its copy lay after the erased period.
- **Fix:** A source passes over a row with no time if its record's timestamp lies in an erased period of its device (`KafkaErasures`). A timestamp from before 2001 counts as none, so a producer that gives seconds loses nothing.
- **Wrong guesses:** None. Saving the timestamp as the row's `received_at` was passed over, since queries and retention would then trust every producer's clock.
- **Cost:** A producer whose clock is behind loses such rows for as long as their timestamps lie in the period, as a device does. Each reader keeps an index of its operator's erasures.
- **Retries:** A row that was refused, or whose shard was busy, is tried again from memory. So a reader remembers the timestamps of the rows with no time that it has in hand, and checks each try. Passing a timestamp along with each refusal would have missed the retries within one save.
- **What is left:** A timestamp is only near the time at which the row was first saved, so at the ends of a period the two can differ. Over HTTP and MQTT, a row with no time that its sender repeats is a new row.
- **Test:** `KafkaRecordsTest.aRowWithNoTimeIsNotReadAgainOnceItIsErased` and `norIsItTriedAgainFromMemoryAfterARefusal`.
