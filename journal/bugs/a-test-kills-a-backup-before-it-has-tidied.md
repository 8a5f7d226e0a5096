# A test killed a backup before it had tidied up

- **Found by:** CI, once, on a machine that was half as slow again as usual.
- **How it showed:** `ErraticStoreIT` found an erased position in the backup's bucket.
- **Cause:** The test waited for the new backup's list, and then killed the command. The earlier backup's files are deleted only after the list is replaced, so that one of the two is always whole. The bucket that was left had the new list, five of the earlier ten states and a segment that only the earlier list had named, and the command had not printed its last line.
- **Fix:** The test also waits for that line. Its checks are the same. The product is unchanged, since the next backup deletes what a killed one has left.
