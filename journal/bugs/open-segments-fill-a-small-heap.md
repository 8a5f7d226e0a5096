# Unfinished segments fill a small heap

- **Found by:** a model that read the manual and the journal.
- **How it showed:** A node of release 0.4.0 with 512 MB and 24 shards died of `OutOfMemoryError` after 8.4M positions of 1,000 devices.
- **Cause:** A segment was finished after a million positions or more, whatever the heap, and no budget counts those positions.
- **Fix:** An owner finishes it sooner if it would pass the shard's part of a third of the heap. The further growth under look-ups, in `../look-ups-that-filled-the-heap.md`, is taken up in `../everything-at-its-limit.md`.
- **Wrong guesses:** None.
- **Cost:** Shorter segments and more checkpoints, on nodes with under about 380 MB of heap for each shard.
- **Test:** `CheckpointsTest`. The same run by hand then saved all of its 16M positions.
