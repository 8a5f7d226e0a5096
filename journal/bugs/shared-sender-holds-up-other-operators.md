# Open: an operator that is held up holds up the others on a shared Java sender
- **Found by:** a developer, a model, by reading.
- **How it shows:** Other operators' rows wait behind a refused batch of their shard. Once the unsaved rows fill the sender's window, `send` blocks for every operator.
- **Cause:** `PositionSender` has one window, which bounds its memory.
- **Fix:** None was built. Where one thread sends for all, the sender can only block on the held operator's next row, keep such rows without bound, or give them back unsaved. Blocking is the one choice that loses nothing. Where each operator has a thread of its own, a window for each would help, and so does a sender for each. [MQTT](mqtt-limit-stops-connection.md) has the same choice.
- **Wrong guesses:** None.
- **Test:** `RefusalsTest.anOperatorAtALimitHoldsUpNoOtherOnItsSender`, marked as a known bug.
