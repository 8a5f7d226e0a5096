# A refused tracker that tried seldom still hid its fleet's silences

- **Found by:** a model that tested [the first fix](refused-tracker-hides-a-theft.md). Release 0.6.0 does not have it.
- **How it showed:** An operator was at its limit of devices. One unwanted tracker was refused every 905 s, and a stolen trailer that reported every 20 minutes raised no `silent`.
- **Cause:** A node forgot refusals after 15 minutes, so each try was a first one. A first one asked shards whether they had heard nothing of the operator for 0 s, which is true of all.
- **Fix:** A node remembers an operator's tries until they pause for two days, and a shard must have heard nothing for at least 3 s.
- **Cost:** A gateway that sends single rows, and sticks at a limit within two days of an earlier refusal, can raise a false `silent`, as in 0.6.0. Nothing tells it from a lone tracker, and a hidden theft is the worse mistake.
- **Test:** `LimitRefusalsTest`. Two of its cases fail without the fix.
