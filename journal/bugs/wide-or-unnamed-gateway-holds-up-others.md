# Open: a very wide or an unnamed gateway holds up other operators' waits
- **Found by:** a developer, a model, by reading.
- **How it showed:** While a gateway of over 5,000 operators is late, the waits of an operator that it does not carry stand too. So do those of every gateway's operators while an unnamed one is late: a request or an MQTT connection with the admin key that is yet to be read, or mixes over 64 operators. Their alerts are late, and none is wrong.
- **Cause:** An entry has room for 96 KiB of names, and a wider gateway counts for everyone. A late report with no name counts for all gateways (`Senders.gatewaysOf`), since the first frame on a named one's new connection waits under no name too.
- **Fix:** A report with no name now counts only for the gateways that a shard does not hear from, as an outage does. Unnamed gateways still share one clock, since nothing tells whose rows an unread request has. A wide gateway is not fixed; [a Kafka source that lags](lagging-source-holds-up-other-gateways.md) is fixed. Three ways were worked through, and none was built. Naming the operators that are not held up fails once they too are many, and the engine can only add to a delay. Short hashes move the bound about fourfold. A set that is logged once must be kept in checkpoints and splits, and the roster, which holds 128 KiB, must be logged in pieces, or the next owner falls back to everyone. Counting an unnamed report for the unnamed gateway alone is one line, and was not done: a gateway that has just reconnected would have its waits end while its rows lie unread, which makes alerts wrong that are now only late.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `WaitClockTest.anUnnamedGatewayThatIsLateHoldsUpNoOperatorOfAnother` and `butAGatewayThatHasFallenSilentMayBeThatOne`. `aGatewayOfAnyWidthHoldsUpNoOtherOperator` is marked as a known bug.
