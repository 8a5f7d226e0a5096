# The end of a storm stopped every operator's waits

- **Found by:** a model that logged, for each second of `bench all`, how far each shard's clock of waits had run and what had held it.
- **How it showed:** Some seconds before the storm had drained, all shards' clocks stood still. The storm's gateways were reported as live senders that were 15 s late, which was the age of their backlog. Every alert that awaited a gap, and every sweep that was still due, came later for it.
- **Cause:** A node kept one verdict for each connection, and one prompt live batch wiped it. But shards drain at different rates. Once the first had caught up, the backlog for the others passed for late live rows.
  Then a gateway's prompt rows queued at the owner behind its own backlog, and the node that had read them reported that wait as a delay of live rows.
- **Fix:** The node also counts the backlog for each shard, until that shard gets a prompt batch. And an owner that has been given 3 s of a sender's time as backlog, and has or expects more, takes word of its delay for a delay of backlog.
- **What lost:** Keeping the verdict until a live batch has been saved promptly. On a disk that is steadily slow none ever is, and that sender's live waits would never again be lengthened.
  Without the 3 s, a live gateway with one old batch amid another's storm would have had its stragglers made late.
  At first the 3 s had to be logged, and some backlog queued. But a new owner has whole gateways' backlogs queued before it logs any of them, and a queue is empty between two batches.
- **Cost:** None known. [The decision](../who-is-last-in-a-storm.md) has the figures.
- **Test:** `SenderKindTest`, and `WaitClockTest.liveRowsBehindTheirSendersLongBacklogStopNoLiveWait` with the two after it.
