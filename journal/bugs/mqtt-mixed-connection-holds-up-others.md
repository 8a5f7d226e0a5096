# A late MQTT connection with the admin key held up operators that it had never carried
- **Found by:** a developer, a model, by reading.
- **How it showed:** Its delay was reported for every operator of any gateway that has no name.
- **Cause:** What has not been parsed may be anyone's.
- **Fix:** A connection remembers the operators of its rows, and all that it waits for is reported by their names.
- **Wrong guesses:** None.
- **Cost:** Before its first rows are parsed, and beyond 64 operators, it still counts with the other such gateways.
- **Test:** `MqttTest.aConnectionThatMixesOperatorsHoldsUpOnlyThose`.
