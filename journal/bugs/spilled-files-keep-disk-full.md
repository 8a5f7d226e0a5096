# Files of held positions that are no longer used keep a disk full

- **Found by:** a lead from reading the code, by a model.
- **How it showed:** Blocks that had been held for a while were dropped, and their files, which have no names, stayed mapped.
- **Cause:** A file goes when its mapping is collected. With room on the heap, the old generation may never be.
- **Fix:** Once a minute, a node that has such files and under twice its reserve free asks for a collection. The launcher makes that a concurrent one.
- **Wrong guesses:** Closing each file by count: blocks are shared with checkpoints that are being written, and with the halves of a split.
- **Cost:** A concurrent collection each minute while the disk is short. On a disk with room, the files still wait for the collector.
- **Test:** `FileSpillTest.aDiskThatIsShortGetsBackTheFilesThatAreNoLongerUsed`, which fails without the fix.
