# A cut in a Kafka log skipped records that a limit had refused

- **Found by:** a model that tested the work towards 0.7.0. Release 0.6.0 has it too.
- **How it showed:** A broker lost its unsynced tail while a node was frozen. Some of 30 sources then committed past five earlier records that waited for a limit, and reported no loss.
- **Cause:** The consumer throws a truncation that it found for its old position even after it has been sent back to a debt. `KafkaPlace` took every offset above the wanted one for retention, and moved the debts up to it. A cut also raised the offset before which no loss is counted.
- **Fix:** `KafkaGaps` says which kind of gap it is. A cut moves nothing forward, reading goes on at the oldest debt that is due, and records before a cut still count if they are deleted unread.
- **Cost:** None.
- **Test:** `KafkaPlaceTest.aCutThatIsToldLateSkipsNoRecordThatIsOwed`. With a real broker, 70 truncations then skipped nothing.
