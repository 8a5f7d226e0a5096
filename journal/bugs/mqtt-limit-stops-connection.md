# A device over a limit holds up the others on its MQTT connection (open)
- **Found by:** a developer, a model, by reading.
- **How it showed:** On a bridge, nothing behind a new device's refused message is saved until the limit is raised. Nothing is lost: the bridge keeps it all.
- **Cause:** MQTT has acknowledgements go in the order of the messages (MQTT-4.6.0-2), and a client stops once its window of them is full.
- **Fix:** None. Saving later messages unacknowledged gains one window of them, 20 for Mosquitto. Going on needs the refused message acknowledged, which loses it, or stored beyond the limit. Other connections are not held up: a refused one gives up its memory as soon as another waits for it.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `MqttTest.aDeviceOverALimitStopsNoOtherOnItsConnection`, marked as a known bug.
