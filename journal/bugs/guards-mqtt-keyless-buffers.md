# Connections with no key filled a node's direct memory through the MQTT port
- **Found by:** the tester of the guards and limits, a model.
- **How it showed:** 2,000 connections each sent most of a 1 MiB packet, and the node answered no client for over a minute.
- **Cause:** Any packet could take 1 MiB from the first byte of a connection.
- **Fix:** The first packet must be a CONNECT of 8 KiB at most, and the socket is left unread while its key is checked.
- **Wrong guesses:** None.
- **Cost:** A CONNECT whose will makes it larger is refused. Wills are ignored anyway.
- **Test:** `MqttTest.nothingLargeIsKeptBeforeAKey`. The script is right.
