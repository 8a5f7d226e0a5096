# Open: with many refused devices, a new Kafka reader saves rows again
- **Found by:** a tester, a model, as a lead.
- **How it showed:** With over about 60 refused devices in a partition, the next reader saves all of their operators' rows again from the first refusal. Nothing is lost.
- **Cause:** Brokers allow 4,096 bytes of metadata beside an offset, so the note names operators in place of devices.
- **Fix:** None, and none was built. Packing the note only moves the bound, and a reader may owe 50,000 devices. The list needs a durable home outside Kafka.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `KafkaPlaceTest.theNextReaderRepeatsNothingHoweverManyDevicesAreRefused`, marked as a known bug.
