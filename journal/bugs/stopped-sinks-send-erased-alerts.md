# A request that was waiting to go out sends erased alerts

- **Found by:** the tester of the clients and connectors, a model. A tester of the fixes added the slow look-up of a name.
- **How it showed:** A webhook that was still connecting, or looking up its host, posted an alert seconds after its erasure. A node that thawed produced 8 of 30 erased alerts to Kafka.
- **Cause:** The [owner's lease](thawed-owner-posts-erased-alerts.md) was checked when a request was handed to a library, which sent it whenever it could.
- **Fix:** A webhook's lane waits for its connection, checks the lease, and only then sends. `KafkaGate` checks the leases on the producer's own thread, before each request. A lane that stops with records unsettled closes the producer.
- **Wrong guesses:** Closing the producer is not enough. After a thaw, its thread can send before the lane hears that it was deposed.
- **Cost:** A webhook's request changes threads once more. While one shard's owner is in doubt, the node's other shards wait for that Kafka sink, and may then repeat a page. The gate depends on a private field of Kafka's client.
- **Test:** `WebhookRequestsTest.aRequestThatIsStillConnectingWhenItsLaneStopsIsNeverSent` and `KafkaGateIT`.
