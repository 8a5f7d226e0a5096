# A sender that has gone is waited for in an outage

- **Found by:** a run of `platform` that lost a rack five minutes after it had lost a generator.
- **How it showed:** For 15 minutes after any sender has gone, a node that is frozen or cut off makes about 1% of its operators' alerts up to 18 s late. [A trial](../thaws-and-lost-racks.md#the-18-s) has the figures.
- **Cause:** A shard cannot tell a sender that has gone from an idle one that has woken, and is stuck at the missing node.
- **Not built:**
  - Forgetting a sender whose connections have closed. A proxy closes an idle sender's too, and our failure could then end a wait early.
  - A last message from a sender that closes with all its rows saved. That is safe if other senders carry its operators. It adds to the protocol, and helps neither after a crash nor for shards that the sender reaches through another node.
- **Still open:** All of it. No alert is wrong.
- **Test:** `WaitClockTest.aGatewayThatHasGoneIsWaitedForInAnOutageUntilItIsForgotten` holds today's rule. None is marked, since a shard is told nothing by which it could do better.
