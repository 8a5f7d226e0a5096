# A tracker whose id ends in a line end was acknowledged and dropped for ever
- **Found by:** the tester of the ways in, a model.
- **How it showed:** With an IMEI as a modem gives it, ending in CR LF, OsmAnd, Traccar and MQTT accepted each fix and saved none. Release 0.2.0 saved them.
- **Cause:** [Keeping a program's id exact](inputs-device-id-changed.md) also kept control characters, which no id may hold.
- **Fix:** An id with a control character among the blanks at its ends is trimmed, as 0.2.0 did. It can be no id as it is, so no two devices merge. A Kafka key may end in such blanks too.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `MisreadTest.aProgramsIdThatEndsInAControlCharacterIsTrimmed` and `KafkaRecordsTest.aKeyIsTakenWithoutItsLineEnd`, which fail without the fix.
