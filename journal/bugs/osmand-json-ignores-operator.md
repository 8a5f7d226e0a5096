# The operator in OsmAnd's JSON was not read
- **Found by:** the tester of the clients and connectors, a model.
- **How it showed:** With the admin key over MQTT, acme's position was saved under `default`.
- **Cause:** `OsmAndJson` reads a fixed list of members, which lacked it.
- **Fix:** It reads the operator of the message or of a fix by the same names as any row, and so obeys `--ignore-operator`.
- **Wrong guesses:** My first fix let a later `operator_name` outrank `operator`.
- **Cost:** Such a message whose `operator` means something else is now malformed, as those of other forms are.
- **Test:** `MessageReaderTest.osmAndsJsonNamesItsOperatorAsAnyMessageDoes`.
