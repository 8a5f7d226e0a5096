# Very many held positions killed a small node

- **Found by:** a developer, a model, in a run at the limit `held_positions`.
- **How it showed:** 2,600 devices sent a day's backlog, newest first. A node of 1,200 MB died of `OutOfMemoryError` at 127M held positions, of the 200M that are allowed.
- **Cause:** A segment was finished early only by a checkpoint, and a checkpoint waits until the log is as long as the last one was. Held positions are part of a checkpoint, so segments stayed open for longer and longer. At 77M, a sample of old objects led almost only to their rows.
- **Fix:** An owner logs a `Cut`, with no checkpoint, once a segment is a quarter over its room. That room is now a fifth of the heap and not a third, since the parts added up to more than the whole.
- **Wrong guesses:** The descriptions of the spilled blocks. They are counted for more than they take.
- **Cost:** A new command. Nodes with under about 200 MB of heap for each shard get shorter segments, and so do those with under 640 MB if their shards have many devices.
- **Test:** `CheckpointsTest.aStateTooLargeForFrequentCheckpointsHasItsSegmentsCutWithoutOne`. It uses the new command, so it cannot run on the old code.
