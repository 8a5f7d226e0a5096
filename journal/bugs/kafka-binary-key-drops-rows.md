# A binary Kafka key made a source drop rows that name their device by `unit`
- **Found by:** the tester of the clients and connectors, a model.
- **How it showed:** With keys from Kafka's `IntegerSerializer`, 30 records were committed and none was saved. Release 0.2.0 saved them.
- **Cause:** Any valid UTF-8 was taken for a device. Since [an earlier fix](inputs-unit-member-replaces-device.md) that hides `unit`, and the key was then refused as an id.
- **Fix:** A key that is no valid id, or is blank, names no device.
- **Wrong guesses:** None.
- **Cost:** A binary key whose bytes all happen to be printable is still taken for a device.
- **Test:** `KafkaRecordsTest.aKeyThatCanBeNoIdLeavesARowItsOwnDevice`, which fails without the fix.
