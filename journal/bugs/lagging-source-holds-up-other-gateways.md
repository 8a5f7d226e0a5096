# A Kafka source that lagged held up the waits of operators that it never carried
- **Found by:** a developer, a model, by reading.
- **How it showed:** The waits of every gateway's operators stood. Their alerts were late, and none was wrong.
- **Cause:** A source with no operator had no id among a shard's senders, so its lag counted for every gateway.
- **Fix:** Its rows and its delays go under an id that all nodes derive from its name (`Origin.source`, `KafkaIntake`). A shard keeps the operators that it has had under that id for a day, also through a failover. The id promises nothing of order, since a source has several readers.
- **Wrong guesses:** Naming the operators that a reader has seen, which was not built: it leaves out those whose records lie unread after a rebalance.
- **Cost:** As with any gateway, an operator is covered on a shard only from its first row through that source. It begins once every member runs 0.3.0.
- **Test:** `WaitClockTest.aSourceThatLagsHoldsUpNoOperatorOfAnotherGateway`, `aSourceThatLagsIsNotForgottenOverAQuietHour` and `KafkaIntakeTest`.
