# A split made its shard's alerts seconds late

- **Found by:** the runs at full size of 0.6.0.
- **How it showed:** While a fourth node joined three, the slowest alert took 9 to 32 s. In `platform`, replicas that still had splits to carry out were elected, and took up to 15 s to serve.
- **Cause:** Splits ran side by side and beside moves. Each wrote the new shard's checkpoint within its entry, and then halved eight slices while the shards caught up. The keeper began only afterwards.
- **Fix:** [Splits take turns, and are written in the background](../splits-in-the-background.md).
- **Wrong guesses:** I took the checkpoint's write for most of the stall. Halving the slices and the new node's shards cost more.
- **Cost:** A small cluster takes longer to finish growing. The keeper holds an engine during the run-up, and a shard has fewer than eight slices for about 40 s after its split.
- **Test:** `SplitTurnsTest`, `DeparturesTest`, `SplitRunUpTest`, `RolesTest` and `SlicesTest`. `SplitTest` cuts the power while the old shard has gone on and the new one has no files, and has a replica fail to write those.
