# One busy shard stopped a node's count of memory

- **Found by:** a model that reviewed 0.6.0.
- **How it showed:** It was only read. A split can hold its shard for 30 s, and no verdict of that node changed meanwhile.
- **Cause:** `UsageWatch` took each shard's monitor in turn.
- **Fix:** The thread that applies entries publishes a `Footprint` up to five times a second, and the count reads those.
- **Wrong guesses:** That publishing after entries would do. The last entry before a lull can fall within the pause, so an idle shard publishes too.
- **Cost:** A count can be 0.2 s older.
- **Test:** `OwnersChoresTest.memoryIsCountedWhileAShardIsBusy`.
