# With thousands of operators, a node that was cut off stopped all waits for 18 s

- **Found by:** runs of `platform` on twelve machines. The cause was found by a developer, a model, by reading.
- **How it showed:** After a rack was cut off, 99% of alerts were on time again in 3 s. Those of devices that had lost a position came about 17 s late.
- **Cause:** A shard's roster of senders also lists the operators of its gateways, and may take 128 KiB. With more than about 6,000, it was replaced by one anonymous sender of everyone. Each later owner waited out every outage for that sender, of which it could never hear. A node that is cut off counts as an outage for 15 s, and 3 s of grace follow.
- **Fix:** The operators are left out, and the senders stay. For 15 minutes a successor takes such a gateway to carry any operator.
- **Wrong guesses:** That some real sender had been missed.
- **Later:** One of two later runs showed the same delay. It had lost a generator, and [senders that have gone](../thaws-and-lost-racks.md#the-18-s) are waited for by design.
- **Cost:** None.
- **Test:** `WaitClockTest.soTheyDoWhateverTheNumberOfOperatorsThatAGatewayCarries`, and `aGatewayWhoseOperatorsFitNoRosterHoldsUpThoseThatASuccessorHasYetToSee` for what the fix must not lose.
