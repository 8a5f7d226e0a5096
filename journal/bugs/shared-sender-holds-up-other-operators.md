# Open: an operator that is held up holds up the others on a shared Java sender
- **Found by:** a developer, a model, by reading.
- **How it shows:** Other operators' rows wait behind a refused batch of their shard. Once the unsaved rows fill the sender's window, `send` blocks for every operator.
- **Cause:** `PositionSender` has one window, which bounds its memory.
- **Tried:** An `OrderedSender` for each operator, behind the one window. It passes the test below, but was not kept, for the reasons in the table. Where one thread sends for all, the sender can only block on the held operator's next row, keep such rows without bound, or give them back unsaved. Blocking is the one choice that loses nothing. A program can use a sender for each operator, each on a thread of its own. [MQTT](mqtt-limit-stops-connection.md) has the same choice.
- **Wrong guesses:** None.
- **Test:** `RefusalsTest.anOperatorAtALimitHoldsUpNoOtherOnItsSender`, marked as a known bug.

Each figure is from one run against a node with simulated shards.

| | One sender for all | One for each operator |
|---|---|---|
| Batches for 20 rounds of one row from each of 1,000 operators | 60 | 20,000 |
| Another operator's rows that are saved beside a refused one, when one thread sends as many for each | None | 680,000, and none after 8 s, when the refused rows have filled the window |
| When a patience of 15 s runs out | The sender ends for all | The same |

So every sound gateway would pay for a reprieve of seconds. Parting operators only after a refusal would spare that cost, but the window and the patience would end it just as soon. A real fix must give one operator's rows back unsaved, which changes what `send` and `flush` promise.
