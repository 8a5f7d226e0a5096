# After all nodes were down, waits stand for the outage a second time

- **Found by:** a restart at scale 1, in which acknowledgements were 25 s late and a few alerts 35.
- **How it showed:** The slowest alerts all came at about the same moment, whenever their positions had been sent. They were of devices that were held behind a lost position.
- **Cause:** No time counts against waits while a shard has no owner, but the new owner's clock began with no lag. Its senders come back with rows as old as the outage, so it stood until its lag had met their delay. After 16 s, with senders that catch up at twice their rate, a wait of 3 s took 11.
- **Fix:** After an outage of over 3 s, the clocks of the operators that named senders carry begin with it as their lag. Three traps would each have ended a wait early, which is worse than late.
  - The lag is in the first entry. An edit that was noted with no lag would be swept before its devices' positions came.
  - It counts only against the ages that senders' own batches show. How long a node has held a request, or a sender that the shard has yet to hear, is stood for on top of it.
  - It is the lesser of the time since the last entry's stamp and the time for which this node has seen no owner, by its steady clock. So neither a wrong clock nor an idle shard makes it up.
- **Cost:** An edit in the first 3 s after an outage reaches those operators' silent devices later by the outage's length, even if no rows come. The first rows that are fresh end the lag.
- **What is left:** A node cannot vouch for the time before its process started, so that part is still stood for twice. So is the time by which senders are apart as they catch up. So is all of it for HTTP and MQTT senders, and for the plain senders of a shard that has over 512.
- **Wrong guesses:** That the whole outage as lag could only help. It [made waits longer](../where-a-restart-goes.md#the-waits-after-an-outage) when senders caught up quickly. That one lag for everyone would do. The first waits of trackers that send for themselves would then have lasted for the whole outage again.
- **Test:** `WaitClockTest.aWaitThatAnOutageInterruptedEndsThreeSecondsAfterIt`, and the seven that follow it.
