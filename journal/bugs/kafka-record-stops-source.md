# One record could stop a Kafka source for good
- **Found by:** the tester of the ways in, a model.
- **How it showed:** A nine-digit year made the consumer start again on the same record for ever.
- **Cause:** Whatever a format's reader threw, other than `MalformedException`, ended the consumer.
- **Fix:** `KafkaRecords` counts and passes over a record whose reading throws. A key that is not UTF-8 names no device, since decoding made one device of many.
- **Wrong guesses:** None.
- **Cost:** A record with such a key must name its device itself, or is counted as malformed.
- **Test:** `KafkaSourcesIT.noRecordStopsASource`, which fails without the fix. The script is `inputs-unreadable-record-stops-source`.
