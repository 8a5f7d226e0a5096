# A cluster of over 128 shards on too few cores saves almost nothing
- **Found by:** the tester of the core, a model.
- **How it showed:** With 136 and 160 shards, and the nodes and their load on four cores, saving nearly stopped for 110 and 170 s, once before any fault. No acknowledged row was lost in the run that was checked, but 15 devices' alerts were not the expected ones, and one pair's times went back.
- **Cause:** Two bugs. [Elections fed themselves](../elections.md#elections-that-fed-themselves), and after the stall live senders were taken for backlog, so their waits ran on.
- **Fix:** For the first, time-outs that follow a node's own lag, and a lane of their own for votes and look-ups.
- **Wrong guesses:** That 128 was a threshold. There is none in the code.
- **Cost:** A starved node waits up to 8 s for a frozen owner. Each node has one more thread, and one more connection to each neighbour.
- **Test:** `TimeoutsTest`, `SlowVotesTest` and `LeadersTest` cover the parts. No test runs 160 shards.
