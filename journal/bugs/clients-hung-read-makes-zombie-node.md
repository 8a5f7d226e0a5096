# A disk that hangs under a sink's backlog stops every virtual thread of its node

- **Found by:** the tester of the clients, a model.
- **How it showed:** The node answered no query, yet passed for alive and kept the control group.
- **Cause:** Sinks, the feed and copies read segments on virtual threads. A read of a file holds its carrier, and there is one carrier a core.
- **Fix:** `DiskThreads` moves each read of a segment from a virtual thread to a platform thread.
- **Wrong guesses:** None.
- **Cost:** Two changes of thread for each segment that such a read visits.
- **Test:** `UnfinishedSegmentsTest.aVirtualThreadLeavesItsReadsOfFilesToAnother`, which fails without the fix. The script then gave an answered query and a new key.
