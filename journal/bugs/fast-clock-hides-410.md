# A reader that began on a node with a fast clock was not told of expired alerts
- **Found by:** the tester who checked the record of requests, a model.
- **How it showed:** It got 110 of 200 alerts and `caught_up`, where right clocks gave 410.
- **Cause:** The cursor noted when its reader began by that node's clock, and shards compared that with their own stamp of the drop.
- **Fix:** The feed corrects that time by [the last vote](slow-clock-loses-edit.md). A clock that is under 2 s out is not corrected.
- **Wrong guesses:** None.
- **Cost:** None beyond the votes.
- **Test:** `FeedExpiryTest.aReaderThatBeganOnANodeWithAFastClockIsToldOfALoss`, which fails without the fix.
