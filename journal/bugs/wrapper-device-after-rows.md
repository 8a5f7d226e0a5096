# Over MQTT and Kafka, a wrapper's `device` after its rows is too late for them
- **Found by:** the author of the fix to broken wrappers, a model.
- **How it showed:** `{"positions": [...], "vehicle": "trailer"}` on a gateway's topic was acknowledged, and its rows were saved for the gateway. Release 0.2.0 did the same.
- **Cause:** Such a member [is refused](inputs-wrapper-operator-ignored.md), but a message's rows have been given out by then, and only a request takes them back.
- **Fix:** If a message has a wrapper and a member after an array, it is read once beforehand for those members (`LateMembers`).
- **Wrong guesses:** None.
- **Cost:** Such a message is parsed twice. A tracker that sends its `plate` or `imei` there, on a topic with another id, goes on as a new device after the upgrade, as one that sends it before the rows does. Under an operator's key, another `operator` after the rows is still only counted as malformed, and the rows are saved for the key's: it [may be a mobile network](wrappers-refused-whole.md).
- **Test:** `MisreadTest.aMessagesWrapperMayNameItsDeviceAfterItsRows`, which fails without the fix.
