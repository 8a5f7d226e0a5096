# Open: a Kafka source that lags, or a very wide gateway, holds up other operators' waits
- **Found by:** a developer, a model, by reading.
- **How it showed:** The waits of an operator that neither of them carries stand. Its alerts are late, and none is wrong.
- **Cause:** A source with no operator has no id among a shard's senders, so its lag counts for every gateway. An entry has room for 96 KiB of names, and a wider gateway counts for everyone.
- **Fix:** None, and none was built. Naming the operators that a reader has seen would leave out those whose records lie unread after a rebalance, and turn late alerts into wrong ones. A source needs an id that shards remember, and entries a way to name a set of operators once.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `WaitClockTest.aSourceThatLagsHoldsUpNoOperatorOfAnotherGateway` and `aGatewayOfAnyWidthHoldsUpNoOtherOperator`, marked as known bugs.
