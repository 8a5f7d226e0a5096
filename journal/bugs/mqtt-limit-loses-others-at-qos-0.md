# At QoS 0, one device over a limit cost the others on its connection their positions
- **Found by:** a developer, a model, while working on [the same at QoS 1](mqtt-limit-stops-connection.md).
- **How it showed:** After one message of a new device, a bridge had nothing more saved. A minute later the node hung up, and all that lay unread was gone.
- **Cause:** A refused batch was tried again whole, as if its sender had kept a copy.
- **Fix:** Where no message of a batch awaits an acknowledgement, its rows are saved device by device, and the refused ones are left out and counted (`MqttSaver`).
- **Wrong guesses:** None.
- **Cost:** A refused position of QoS 0 is no longer saved if the limit is raised within that minute. The first refusal saves some other rows twice.
- **Test:** `MqttTest.atQos0ADeviceOverALimitCostsNoOtherItsPositions`, which fails without the fix.
