# A storm's held positions were judged slowly, and held up live alerts

- **Found by:** a model that read the metrics of `all` at scale 1 on six nodes, and another that ran a storm with the meter scaled to its load.
- **How it showed:** After the drain, a node with three shards judged 550,000 held positions a second, for 16 s, while a fifth to a half of its cores were idle. Towards the drain's end the largest operator ran out of work, so its live positions queued and its waits stood.
- **Cause:** There were three bounds on one thing.
  - An entry has room for 30,000 held positions, but only rows could call for an entry before the next turn. With steady senders a turn comes every 175 ms, which is 171,000 a second for each shard.
  - Each also cost its operator two units of work, although a row that is judged at once costs none.
  - Each was also a step of the tick's timers, of which an entry of 25 ms has 20,000. Those ran out before the room did, so the timers of live devices stayed queued behind those of backlogs.
- **Fix:** The room is the one bound. Held positions within it are no work and no steps, under rules 7. The engine says when it has put a backlog off for want of room, and the owner then logs the next entry as soon as the last has landed. It still yields to live positions, to a standby that is behind, and to owners that fill the cores.
- **Gain:** On six nodes at scale 1, the busiest node's held positions fell from 8.2M to 2.0M in 8 s, and to their floor of 1.0M within 12. Before, they fell from 9.2M to 4.1M in 8 s, and took 16. Those are single runs on different machines, and the later had other changes too, among them a trial of pacing. Its alerts were not checked.
- **Cost:** Entries come more often while held backlog is due. One device's backlog that is longer than the room is metered as before.
- **Wrong guess:** I took the timers for the cause of live alerts that were 4 to 5 s late at the drain's end. That was [a gateway's last backlog, which passed for live](end-of-a-storm-stops-all-waits.md).
- **Test:** `PortionTest`, and `SchedulerTest.andOtherwiseOnePortionFollowsAnotherWithoutAwaitingATurn`.
