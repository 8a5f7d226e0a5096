# Erasing a device with millions of visits stops the node

- **Found by:** the tester of erasure and guards, a model.
- **How it showed:** The node ran out of heap, and again after each restart.
- **Cause:** The owner held every visit at once, every episode became a note, and each step decoded all notes again.
- **Fix:** The owner reads 50,000 visits at a time, from a place that the shard notes. After the first 50,000, an episode is noted only if its visit is corrected or reaches out of the period. Only the erasures that an entry changed are decoded.
- **Wrong guesses:** None.
- **Cost:** A new command. While a node of 0.4.0 is left, an erasure of over 50,000 visits waits. Beyond the first 50,000 visits, an enter that a step of the clock has left outside the period is not hidden with its visit.
- **Test:** `ErasureNotesTest.manyVisitsAreAnnouncedAPageAtATimeAndFewAreKept`. It uses the new command, so it cannot run on the old code. The script is right.
