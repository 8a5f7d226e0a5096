# Equal faults of a Kafka source filled the list of malformed messages
- **Found by:** the tester of the clients and connectors, a model, as a lead.
- **How it showed:** 169 equal bad records gave 143 items, where the manual promises one for each sender and cause.
- **Cause:** The cause began with the record's partition and offset.
- **Fix:** Only the source's `last_malformed` has those.
- **Wrong guesses:** None.
- **Cost:** The list and the log no longer give an offset.
- **Test:** `KafkaRecordsTest.recordsWithTheSameFaultAreOneItemAndPushNoOtherOut`.
