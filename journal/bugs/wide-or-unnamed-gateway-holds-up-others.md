# Open: a very wide gateway holds up other operators' waits
- **Found by:** a developer, a model, by reading.
- **How it showed:** While a gateway of over 5,000 operators is late, the waits of an operator that it does not carry stand too. Its alerts are late, and none is wrong.
- **Cause:** An entry has room for 96 KiB of names, and a wider gateway counts for everyone.
- **Fix:** None for this; [a Kafka source that lags](lagging-source-holds-up-other-gateways.md) is fixed. Three ways were worked through, and none was built. Naming the operators that are not held up fails once they too are many, and the engine can only add to a delay. Short hashes move the bound about fourfold. A set that is logged once must be kept in checkpoints and splits, and the roster, which holds 128 KiB, must be logged in pieces, or the next owner falls back to everyone.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `WaitClockTest.aGatewayOfAnyWidthHoldsUpNoOtherOperator`, marked as a known bug.
