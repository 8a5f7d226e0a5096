# Open: at QoS 1 or 2, a device over a limit holds up the others on its MQTT connection
- **Found by:** a developer, a model, by reading.
- **How it showed:** On a bridge, nothing behind a new device's refused message is saved until the limit is raised. Nothing is lost: the bridge keeps it all.
- **Cause:** MQTT has acknowledgements go in the order of the messages (MQTT-4.6.0-2), and a client stops once its window of them is full.
- **Fix:** None is possible within MQTT, except [at QoS 0](mqtt-limit-loses-others-at-qos-0.md). A node has four things that it can do with the refused message. Other connections are not held up: a refused one gives up its memory as soon as another waits for it.
  - Leave it unanswered. Then it may answer no later one (MQTT-4.6.0-2 and -3), and the client must stop at the end of its window (MQTT-4.9.0-2). Saving those gains one window, 20 for Mosquitto.
  - Answer "quota exceeded", which only MQTT 5 has. The message then counts as acknowledged and must not be sent again (MQTT-4.4.0-2), so a position is lost.
  - Hang up. The client sends the same message first again (MQTT-4.4.0-1, MQTT-4.6.0-1).
  - Acknowledge it. Then it must be stored, and the limit limits nothing.
- **For clients that can keep a refused message:** One that connects by MQTT 5 with the user property `refusals=answer` gets the second answer, as it would a 429 over HTTP, and nothing waits. It is not the default, since a client that has not asked drops such a message. Only our own test client has tried it.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `MqttTest.aDeviceOverALimitStopsNoOtherOnItsConnection`, marked as a known bug.
- **In 0.4.0:** The test slept between its two messages, so a slow node could read both together, save the second, and pass. It now sends the second only once the first has been refused, and counts refusals instead of sleeping.
