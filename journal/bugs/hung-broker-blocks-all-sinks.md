# Closing a Kafka sink whose broker hung held up every operator's sinks
- **Found by:** the tester of the clients and connectors, a model.
- **How it showed:** An operator whose broker was stopped ordered an erasure, or paused its sink. For 20 to 60 s, other operators' erasures got 503, their new sinks got nothing, a sink that they had removed went on getting alerts, and `/metrics` hung.
- **Cause:** `Sinks` closes a sink under its one lock. Closing a producer waits for its thread, even with no time allowed, and a producer that has no id yet waits 30 s for its broker. Closing also waited for a producer that was being made, which looks up names.
- **Fix:** Closing a sink only shuts its gate, so that no request begins, and another thread waits for the producer. A gate that is shut tells the producer that its connections have failed, which ends that wait at once. A producer is made outside the lock that closing takes.
- **Wrong guesses:** None.
- **Cost:** A request that had passed the gate can still be written just after its sink is closed, as one in the socket's buffer always could be.
- **Test:** `KafkaDestinationTest.closingWaitsForNoBrokerAndLeavesNoConnection`, which fails without the fix. The wait for a name has no test.
