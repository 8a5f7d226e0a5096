# An operator at a limit held up the others on a shared Java sender
- **Found by:** a developer, a model, by reading.
- **How it showed:** Other operators' rows waited behind a refused batch of their shard. After two minutes the sender ended for all.
- **Cause:** A sender had one lane for each shard, and a refusal did not say whose rows it was for.
- **Fix:** A refusal names the operator. Its rows move to a lane apart (`ShardLanes`), under another sender's number, so that their age stops nobody else's waits. Only they keep their part of the window, and their patience runs only while nothing else is saved.
  They still fill the window in the end, after about 500,000 rows. A sender that has `RefusedRows` gives them back at their second refusal, and so never stops.
- **Wrong guesses:** A sender for each operator passed the first test, but made 20,000 batches where one sender makes 60. Failing only that operator's sends by default would lose rows unnoticed in any program that relies on the sender's ending, as our own `send` does.
- **Cost:** Each refusal that sets an operator apart costs the others a round trip. Beyond 64 refused operators in a shard, the rest wait together. An operator that is only slowed still holds up a lane if a batch has its rows alone.
- **Test:** `RefusalsTest.anOperatorAtALimitHoldsUpNoOtherOnItsSender` and `SharedSenderTest`.
