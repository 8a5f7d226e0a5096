# Erased positions stay in the files that stand in for memory

- **Found by:** a reader of the manual and the journal, a model.
- **How it showed:** By reading. Blocks of waiting positions lie in mapped files with no names, and a file goes only when none of its blocks is in use.
- **Cause:** An erasure drops the blocks, and cannot overwrite them, since a snapshot may be reading them.
- **Fix:** `Sealed` encrypts each block that has places or ids, with a key of its own that is only on the heap. Blocks of open stays are left plain. They have zones' numbers and times, and name no device.
- **Wrong guesses:** Copying the live blocks to new files before `done` was the first idea. It would pause the shard at each erasure, wait for the collector, and leave the bytes in the disk's free blocks.
- **Cost:** One AES pass when such a block is written or read, which was not measured, and 32 bytes of heap for each.
- **Test:** `FileSpillTest.waitingPositionsCannotBeReadInTheFile`, which fails without the fix.
