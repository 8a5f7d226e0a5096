# Some large tracker messages were refused, which silenced their devices
- **Found by:** the tester of the ways in, a model.
- **How it showed:** A phone's OsmAnd batch of 4,000 fixes got 413, and an MQTT packet within 4 bytes of 1 MiB got a hang-up. Each came again for ever.
- **Cause:** OsmAnd had a check of its own. The MQTT framer left the fixed header out of a packet's size, and the decoder counted it.
- **Fix:** An OsmAnd batch is read as a stream, and saved up to the 32 MiB of any request. A larger form than 1 MiB is passed over. The framer counts as the decoder does, and leaves room for the topic beside a message of 1 MiB.
- **Wrong guesses:** None.
- **Cost:** A batch of over 32 MiB, which is about 100,000 fixes, needed [a fix of its own](osmand-batch-over-32-mib.md).
- **Test:** `OsmAndTest.aBatchOfOverOneMebibyteIsSaved`, `MqttTest.aMessageOfAnySizeIsAcknowledgedAndSavedUpToOneMebibyte`. The script is right.
