# Open: unfinished segments can fill a small heap

- **Found by:** a model that read the manual and the journal.
- **How it showed:** Positions that are not yet in a segment take about 40 MB for each shard, which no budget counts. See `../look-ups-that-filled-the-heap.md`.
- **Cause:** A segment was finished after a million positions or more, whatever the heap.
- **Fix:** An owner now finishes it sooner if it would pass the shard's part of a third of the heap. That was not run on a small heap, before or after, so the known issue stays.
- **Wrong guesses:** None yet.
- **Cost:** Shorter segments and more checkpoints, on nodes with under about 380 MB of heap for each shard.
- **Test:** None.
