# A node that follows several large shards passes `--max-size`

- **Found by:** a developer, a model.
- **How it showed:** On five nodes, two shards had all the history, and one node followed both. It kept 393 kB under a limit of 256 kB.
- **Cause:** Each owner went by the replicas on its own node alone.
- **Fix:** A node that is over the limit tells the owners of the shards that it follows how much must go, each second.
- **Wrong guesses:** None.
- **Cost:** The fullest of a shard's three nodes now decides how much of it is kept. An owner that still runs 0.2.0 does not listen.
- **Test:** `OverflowsTest`, which fails if the owners are not told.
