# Idle feed readers made a node refuse all reads

- **Found by:** the tester of the clients and connectors, a model.
- **How it showed:** With 600 operators each following a feed that had no alerts, another operator's reads got a 429 for `memory`, even on a heap of 6 GB.
- **Cause:** Each reader reserved a 64th of what was spare for its page, and kept that while it waited. About 300 left nothing.
- **Fix:** A reader takes room for a page each time that it looks, and gives it back before it sleeps. Long pages of any kind also leave the last quarter of the room to short ones, since many readers look at once after a failover.
- **Wrong guesses:** None.
- **Cost:** Pages get short somewhat sooner. A node of 1,200 MB still has room for only about 3,000 waiting readers, and one of 5 GB for 13,000.
- **Test:** `FeedTest.aReaderThatWaitsHoldsNoRoomForALongPage` and `SharesTest.longPagesOfManyOperatorsLeaveRoomForOthersShortOnes`.
