# Stalled MQTT uploads held up live positions
- **Found by:** the tester of the clients and connectors, a model.
- **How it showed:** 2,000 uploads of 39 kB stopped after 1,400 bytes. The operator's next live position waited 45 s.
- **Cause:** A packet held memory for its declared length until its connection closed, and live positions stood in the same queue. They also shared the queue for credit, which dead uploads leave at about 13 a second.
- **Fix:** A packet that gets no byte for a second gives up its turn, and keeps only what has come. It asks again when more comes. Long packets also queue apart from short ones for memory, and take turns with them for credit.
- **Wrong guesses:** I first mended only the memory. My test of 100 uploads passed, and the run of 2,000 still waited 45 s, for credit. Hanging up would have lost a message of QoS 0 to a short gap in reception.
- **Cost:** A packet that goes on waits for a new turn. One that trickles keeps its memory, and can delay other long packets.
- **Later uploads:** Behind those 2,000, two HTTP requests of 37 kB each got 429 after 10 s, and a long packet after them waited 39 s. Now the oldest upload stands for those behind it. While such ones fail to arrive, the newest get credit and memory first (`Credit.isStalled`), so uploads on different connections may then overtake one another. Two versions passed the unit test and changed nothing on a real node. They counted only a lapsed lease, but a stalled MQTT packet gives up its turn just before that. The first also went by the order of asking for credit, though dead uploads keep coming out of the queue for memory.
- **What is left:** A sound upload that began among the dead ones still waits for its turn. Only reading tells it from them, and credit is what bounds reading. Widening the window with each lapse was not built, since slow links could then bring in more than the node can save.
- **Test:** `MqttTest.uploadsThatStallHoldUpNobodyAndAreSavedWhenTheyGoOn` and `DeadLinksTest`, whose case for what is left is marked as a known bug.
