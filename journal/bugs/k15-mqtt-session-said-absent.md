# An MQTT 5 client on a very bad link was told that it had no session, and dropped its positions
- **Found by:** the developers of release 0.2.0, models.
- **How it showed:** After one DISCONNECT with any error, or three quick hang-ups, the next answer was "no session", on which a client discards what was not acknowledged.
- **Cause:** Those signs were taken for a client that has no session, which MQTT 5 tells to hang up on "present" (MQTT-3.2.2-4). Connections that had lasted did not even break the count.
- **Fix:** MQTT 3.1.1 has no such rule, and always hears "present". MQTT 5 hears otherwise only after a DISCONNECT with "protocol error" as its first packet, or after ten connections running, over two minutes or more, that each ended within a second and with no packet.
- **Wrong guesses:** Always saying "present" would lock a conforming new client out for good. A record of sessions cannot tell that a client has lost its own.
- **Cost:** A new MQTT 5 client that hangs up without a word, and does not turn to a clean start, needs two minutes to get in.
- **What is left:** No rule can serve both of two clients that MQTT 5 allows. One has lost its session, and must close the connection on "present" (MQTT-3.2.2-4); it need send no reason, and may try again as it was. The other has its session, and must discard it on "absent" if it goes on (MQTT-3.2.2-5); its link drops right after each CONNACK. CONNECT has no field that says whether the client holds a session, and nothing is resent before CONNACK has to be chosen, so both send the same bytes at the same times. A node that never says "absent" locks the first out for good, and one that ever does may say it to the second.
- **Test:** `MqttTest.aClientWhoseConnectionsKeepFailingKeepsItsSession`, `MqttResumptionsTest`. Its `aBadLinkOnWhichNoConnectionWorksNeverCostsTheSession` shows what is left, and is marked as a known bug.
- **In 0.4.0:** Hanging up no longer counts, however often. Of the two clients, the one with no session can help itself with a clean start, and the other would lose positions. A DISCONNECT with "protocol error" still counts, since a bad link never sends one. The test is `MqttTest.aClientWhoseConnectionsKeepFailingKeepsItsSession`; with the rule went its clock and its own test.
