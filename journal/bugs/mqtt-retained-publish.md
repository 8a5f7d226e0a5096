# The manual said that retained MQTT messages are ignored, and they are saved
- **Found by:** the tester of the ways in, a model, as a lead.
- **How it showed:** A publication with the retain flag was saved.
- **Cause:** The manual meant that a node retains nothing.
- **Fix:** The manual says what happens. The code stays: the flag is only a request to a broker, trackers set it on their ordinary positions, and to acknowledge and drop those would lose them.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `MqttTest.aPublicationThatAsksToBeRetainedIsSavedLikeAnyOther`, which passes on release 0.2.0 too.
