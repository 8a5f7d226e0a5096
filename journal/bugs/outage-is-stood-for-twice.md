# After all nodes were down, waits stand for the outage a second time

- **Found by:** a restart at scale 1, in which acknowledgements were 25 s late and a few alerts 35.
- **How it showed:** The slowest alerts all came at about the same moment, whenever their positions had been sent. They were of devices that were held behind a lost position.
- **Cause:** No time counts against waits while a shard has no owner, but the new owner's clock begins with no lag. Its senders come back with rows as old as the outage, so it stands until its lag has met their delay. After 16 s, with senders that catch up at twice their rate, a wait of 3 s takes 11.
- **Not built:** Beginning with the outage as the lag. It has three traps, and each would end a wait early, which is worse than late.
  - The lag must be in the first entry. An edit that is noted with no lag would be swept before its devices' positions came.
  - Only a sender that states its rows' age gives a delay that includes the outage. How long a node has held an HTTP request comes on top of it.
  - The outage must be measured by a steady clock, and not from the last entry's stamp.
- **Still open:** All of it. No alert is wrong.
- **Test:** `WaitClockTest.aWaitThatAnOutageInterruptedEndsThreeSecondsAfterIt`, which is expected to fail.
