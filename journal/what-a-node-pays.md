# What a node pays at any rate

Subject: The data path's speed. Status: current.

## Problem

Three nodes spent about 0.83 cores on work that does not grow with the positions. The target for all their work at 800,000 positions/s is 1.7 cores.
A profile of `day` at scale 0.25, from 70 to 130 s, took 2.39 cores:

| Threads | Cores |
|---|---|
| The optimising compiler | 0.42 |
| Event loops, which take 7,700 small batches a second | 0.31 |
| Log writers | 0.15 |
| Ratis's other threads | 0.12 |
| Virtual threads, mostly the feed | 0.12 |
| Peer sockets for entries; for all else | 0.11; 0.12 |
| Owners | 0.09 |
| Reviews, listing dossiers, and dossiers on the apply thread | 0.04, 0.004 and 0.01 |
| The chores of look-ups and recomputing | 0.005 and 0.004 |
| The chores of erasure, the archive and compaction | Each under 0.001 |

We had guessed that the new features' chores and the dossiers were dear. They are not. An entry is: it costs about 4.4 ms on three replicas, and there were 120 a second.
The roofline is about 1.1 ms: three times two syncs at 150 µs, and two round trips at 113 µs. The rest is some twenty threads waking with cold caches.

## What we changed

`day` at scale 0.02, 20 s a run, one run each, on a very busy machine. Data was in memory and only the first compiler was on, so that neither the disk's nor
the compiler's noise hides the change. So the figures leave out the syncs, and the counts are surer than the times.

| | Before | 1 | 1 and 2 |
|---|---|---|---|
| Entries a second | 120 | 80 | 80 |
| Appends a second | 242 | 192 | 161 |
| Questions to shards a second | 222 | 158 | 157 |
| Context switches a second | 7,900 | 6,500 | 5,700 |
| Cores of Ratis, owners and the sockets for entries | 0.435 | 0.366 | 0.281 |
| Cores of the event loops | 0.32 | 0.37 | 0.36 |
| Cores in all | 1.49 | 1.49 | 1.31 |
| Alerts' p99 | 165 ms | 192 to 201 ms | 178 to 183 ms; 215 in a later run |

We did not find out whether the event loops' rise is real.

**1. A steady stream is logged every 150 ms.** That spends room under the 250 ms target, where 200 ms would pass it. A longer interval for everyone would take a third of the
throughput of senders that wait for their answers. So it applies only while batches arrive in every quarter of the wait. With it, the list of voters is kept, and not parsed at each turn.

**2. Fewer wake-ups.** The first change alone gave less than its third. A follower was sent an empty append 150 ms after the last, to tell it of the commit, and that now raced
with the next entry. It comes after 200 ms now. Heartbeats and elections are as they were. These were measured together with it:

- A commit no longer wakes both appenders to find nothing to send.
- A landing does not wake an owner that only waits for its turn.
- A follower's reply is put together by its log's writer.
- The thread that passes commits on has a signal that cannot be lost, and no longer polls ten times a second.

Two small changes were not measured. A review scanned all of an operator's newest alerts for one device's, which was 9% of reviews, and now scans their hashes.
The sums of hindrances were rebuilt twice for each entry that had a delay, which was 2% of applying on a shard that had been held up.

## What lost

**Recycled log files, and other ways to write the mark.** [sync-cost.c](experiments/sync-cost.c), CPU for 152 KB on ext4 with no journal, two runs:

| Way | µs |
|---|---|
| Log: growing, as today | 224; 177 |
| Sparse | 198; 171 |
| Allocated ahead | 183; 163 |
| Recycled | 155; 130 |
| Mark: mapped, as today | 204; 155 |
| Written | 150; 124 |
| Written past the cache | 135; 115 |

Recycling saves 0.014 cores, and old entries in the file would defeat the rule that a torn entry holds zeros. The mark could save as much. We built neither.

**Less inlining.** On one node of three, `-XX:FreqInlineSize=100 -XX:InlineSmallCode=800` ended the compiler's backlog about 25 s sooner, and it took 0.07 cores from 60 to 100 s, against 0.23.
That looked like the largest gain of all. [WarmUpCost](experiments/WarmUpCost.java) showed its price, but only once the warm JVMs were made to share one core. On separate cores the noise hid it.

| `FreqInlineSize`, `InlineSmallCode` | The compiler's CPU | A warm engine's CPU |
|---|---|---|
| Default, 1000 | −23% | +1%; +5% in another harness |
| Default, 500 | −37% | About +8% |
| 100, 800 | −55%; −54% | +7%; about +7% |
| 70, default | −51% | +13% |
| 50, 500 | −64% | +25% |

Compiling ends and the engine goes on, so we kept the defaults. The flags may suit a node whose cold start matters most.
[Keeping libraries from the optimising compiler](experiments/no-c2-for-glue.json) gave 0.17 cores against 0.23, and those threads lost about as much.

## What is left

- Six shards instead of twelve would halve both entries and batches, and double a takeover. Our run of it was starved and gave no figure.
- Reading senders on a tick would share the event loops' wake-ups. It needs loops of their own, or exports would wait too, and there is little latency left to spend.
- A reader of a busy shard asks twice for each entry, once to watch and once to read.
- One log for all of a node's shards would take a twelfth of the syncs.
