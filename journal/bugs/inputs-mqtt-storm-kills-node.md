# An MQTT reconnect storm of one operator ran a node out of memory
- **Found by:** the tester of the ways in, a model.
- **How it showed:** 3,000 trackers each replayed 4,000 positions. The heap filled in seconds, and the node exited or answered nobody.
- **Cause:** Each connection was bounded, and their sum was not. Nothing that they held was charged to the budget or waited for credit, and all of it was parsed on the event loop.
- **Fix:** The framer reads the socket 2 KiB at a time, and passes packets on only once they have memory (`MqttRoom`) and credit. Until then the socket is left unread, and the wait counts as our delay. Messages are parsed at the node's parsers, where operators take turns.
- **Wrong guesses:** None.
- **Cost:** Two changes of thread for each batch, and more reads of the socket. A connection that waits holds up to 4 KiB uncharged. Under TLS a read can bring 64 KiB: that is charged, and the connection is closed if it does not fit. So a storm of 3,000 over TLS, on a heap of 1.2 GB, had 2,240 hung up on, to send again.
- **Test:** `MqttTest.aStormWaitsAtItsSendersAndIsThenSavedInOrder`. The script is right: all 12 million are acknowledged, and the node also lives with 19,000 trackers. Its large case needed [long-ids-fill-unfinished-segments](long-ids-fill-unfinished-segments.md) too.
