# Saves between checkpoints, and fewer checkpoints for keepers

Subject: Replication and failover. Status: current.

## Problem

After all nodes stopped, each shard replayed its round: up to 48 s of log at scale 1, in cold code. The slowest alert took 76 s. Five times as many checkpoints had halved the time until shards served,
but a checkpoint also ends the open segments, and goes to both followers. The keeper's copy was already 16 of about 75 bytes a position between nodes.

## Options

| Option | Verdict |
|---|---|
| More checkpoints | Tracks of two or three positions are larger and dearer to code, and each round is sent to the keeper |
| A checkpoint that leaves its segment open | The head is coded for each, and decoded by every follower |
| Save the open segments as they lie in memory | 24 more bytes a position on the disk, for rows that the log has. The file would also follow every change to the head's layout |
| Every judging replica saves | Twice the cost. A restart needs only one replica with little to replay |
| **The owner saves its engine, its notes and the round's alerts, and takes the positions from its log** | One capture and one local write |

A save is only a shortcut, which keeps it simple. Nothing is trimmed for it, it is never sent, and any failure falls back on the checkpoint. It is deleted before the checkpoint is replaced, so an erasure needs
no step of its own. An entry that only an engine can store, such as an erasure's or a compaction's, ends saving until the next checkpoint.

The owner saves for each 2.5 positions a device or 2 s of work, so three times a round at scale 1. The replay is then 6 s of log on average, where it was 24. After an election the replica with the least to replay leads,
and a leader that is still replaying asks again each second, as the last owner's node may be the last to start.

## Keepers

A keeper needs a checkpoint only to trim its log, so it now gets every third. That is 5 bytes a position in place of 16, by arithmetic. It is passed over only while a standby has each, so every majority has
a replica that replays one round at most. Checkpoints for an erasure, a retention or an archive go to all at once.

The keeper makes the owner's packs from its own segments. It would lack some, and fetch whole packs, which could have cost more than was saved. So the owner merges only what the keeper has.

The price is a log of up to three rounds on the keeper, and a slower vote when digests differ.

## Writing

A checkpoint that arrived was written through the page cache, read back for its checksum, and synced. It is now checked as it is written, and all of these files bypass the cache.
Writing 52 MB took 13 ms of CPU that way, against 27 to 33 ms, which leaves out the kernel's own writeback. At scale 1 the cached write had taken about 1.3 ns a byte.

## Measured

**The restart was not measured at scale 1 for this entry.** On three cores, a start is mostly three compilers waiting for each other, and no pair of runs with and without saves was finished.
`restart-cost.py --drop-saves` is there for that.

| Run | Result |
|---|---|
| `experiments/restart-cost.py` at scale 0.03, with all nodes killed at second 190 | All eight shards went on from their saves, on their last owners. Every promise held, and the slowest alert took 65 s while builds shared the cores. Four of four checkpoints matched their standby's |
| The same, in the 156 s before | Saves took 83 ns a position on shards of 15,000 devices, where their fixed cost is largest. Audits took 10 |
| `faults --seed 5 --count 10 --scale 0.006 --only kill-all,power-cut-all,power-cut,kill` | Nine saves were loaded, none was refused, and no replicas differed. Every promise held |

At scale 1, on three nodes of four cores, two profiles of 40 s gave these ns a position. The later build has many other changes, and the window holds less than one round, so each figure is rough.

| | Before | After |
|---|---|---|
| Audits and captures for checkpoints | 117 | 86 |
| Packing, writing, sending and checking them | 236 | 36 |
| Saves | None | 102 |
| **All** | **353** | **224** |
| Stowing, packing and opening pasts | 1,611 | 6 |
| Checkpoints that matched their standby's, in the whole run | 35 of 48 | 45 of 48, and none differed |

Without saves the budget of 150 is met, and with them it is missed. Over half of a capture is `RowCodec`. Merging and fetching segments comes on top. Raft's messages fell from 12.0 to 9.8 GB over the whole run, which is
too short for a keeper to be passed over more than twice.

A starved node saves seldom, since its captures and writes are slow and set the pace. That goes by the cheaper of the last two: while it went by the last, six shards of a young cluster wrote a single save between seconds 30 and 44.

## Wrong guesses

- I took the log to be open when a replica starts to apply, and its commit index to be known. Neither is so. A replica with a save now loads nothing until it has heard that the save's entry is committed.
- A save first shared the checkpoint's turn to write. A checkpoint that was ordered meanwhile would then have come an entry or two late, where the standby had no capture to match it.
- Telling routine checkpoints from others with three streams for every entry took 40 ns a position on a light load, half as much as the saves.
- I counted only positions towards a save. In the fault test a shard with the port's trucks then replayed for 21 s, so work counts too.
- A checkpoint is put off until eight times its last write has been worked. Packing was no longer part of the write, so in a storm at scale 1 each shard wrote one every 8 s. Its size now counts too.
