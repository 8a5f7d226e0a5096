# The rows of MQTT messages were held outside the memory budget
- **Found by:** the tester of the guards and limits, a model.
- **How it showed:** OutOfMemoryError, after 640 trackers had each sent 400 kB during an outage, or 40 had each sent 1 MiB on a topic with a long id.
- **Cause:** A whole message was made into rows at once, which can be a hundred times its size, and these were kept for a minute with no charge.
- **Fix:** A packet is charged to its operator before it is read, and the work on it before it is parsed. Its rows are made and saved in parts. Each of these uses takes no more than it leaves to the operator, so what was read finds room to be saved.
- **Wrong guesses:** Charging for the rows before the packet is read would have let a few dozen trackers on slow links hold all of an operator's share.
- **Cost:** A large message takes several rounds to save. A connection that waits a minute for its turn is closed, and its client sends again.
- **Test:** `MqttTest.rowsThatOutgrowTheOperatorsMemoryAreSavedInParts`, `aPacketIsChargedBeforeItIsReadAndUntilItsConnectionEnds`. Both scripts are right.
