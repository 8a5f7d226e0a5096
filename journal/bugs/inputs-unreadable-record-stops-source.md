# Some unreadable messages were never passed over, and one stopped a Kafka source for good
- **Found by:** the tester of the ways in, a model.
- **How it showed:** A nine-digit year, or a control character in an XML DOCTYPE, made the consumer start again on the same record for ever. MQTT gave no PUBACK, and OsmAnd a 500.
- **Cause:** `MessageFormat.read` caught only `MalformedException`, and `SpelledTime` and `Xml` let others through.
- **Fix:** Both readers are mended, and `MessageFormat` counts and passes over a message whose reading throws anything. A Kafka key that is not UTF-8 names no device, since decoding made one device of many.
- **Wrong guesses:** None.
- **Cost:** A record with such a key must name its device itself, or is counted as malformed.
- **Test:** `MessageFormatTest`, `OsmAndTest.whatCannotBeReadIsPassedOver`, `KafkaRecordsTest` and `KafkaSourcesIT.noRecordStopsASource`. The script is right.
