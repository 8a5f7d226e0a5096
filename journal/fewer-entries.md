# Fewer entries, and a cheaper mark

Subject: The data path's speed. Status: current.

## Problem

In the main number's own run, where each node sees 32 cores, the path from the client's socket to the applied entry took about 1,300 ns a position. Only 270 of those were work on rows.
The rest was paid for each entry, frame or connection: 80 entries and 7,700 frames a second. An entry woke threads 45 times, on cores that had been idle, and ran code that is too rare to be optimised.

| Threads, at scale 1 | ns | Largest part |
|---|---|---|
| Log writers | 318 | The mark: 65 for interrupting every core at its sync, and 61 for the page fault at its next change |
| Clients' event loops | 293 | Rows 81. On nodes of four cores, with one loop in place of four, all took 179 |
| Owners | 185 | Rows 110 |
| Sockets for entries; for all else | 144; 139 | |
| Ratis's other threads | 117 | Waking |
| Unpacking and answering | About 110 | |

No one place in an entry's life is worth much, so the lever is their number.

## What changed

| Change | Its own gain | Its price |
|---|---|---|
| **Six shards** in place of twelve. Slices now use the cores, which was the reason for twelve | Half the entries and frames. See below | Each stop of a shard is twice as long: a capture, a compaction and a split. A cluster that grows from three nodes to four owns 2, 2, 1 and 1 |
| **A turn of 175 ms** in place of 150 | A seventh of the entries and rounds of reading | 25 ms of p99. A connection that waits for each answer gets 5.7 a second, not 6.7 |
| **The mark is written**, not changed through a mapping | 30 µs an entry on each replica with one other core running, or 9 ns. On 32 cores the profile had 126 ns in the faults and interrupts that it ends | One more open file for each replica |
| One loop for binary senders on each 16 cores, not each 4 | Not measured by itself. It can be 114 ns at most, by the table above | |
| The first heartbeat after an entry waits for the next entry | 30 calls a second in place of 38. The rest are the control and catalog groups' | None in a stream. When one ends, a leader outlasts a pause that is 75 ms shorter |
| A gateway's operators are found in one loop, in a sparse table | 19.5 ns a row became 16.0. Only walking the rows takes 12.8 ([OperatorsCost](experiments/OperatorsCost.java)) | |

The turn cannot be longer. Every wait is lengthened by 200 ms for batching, and the client's linger takes 25 of them.

[threads.py](experiments/threads.py) ran `day` at scale 0.05, which has the entries and frames of scale 1 but few rows. These are single runs, one after another on four shared cores of a busy machine, from second 40 to 60.
Times are ns a position at 803,000 a second, and the counts are surer than they are.

| | 12 shards, 150 ms | 6 shards, 150 ms | 6 shards, 175 ms, and the mark |
|---|---|---|---|
| Entries a second | 80 | 40 | 34 |
| Calls between nodes a second, of the four commonest kinds | 376 | 214 | 180 |
| Clients' loops | 99 | 76 | 70 |
| Owners | 66 | 50 | 44 |
| Ratis, with the log writers | 170 | 111 | 98 |
| Sockets for entries | 81 | 59 | 56 |
| Other sockets between nodes | 80 | 69 | 60 |
| **Those five** | **496** | **365** | **328** |
| Their wake-ups a second | 4,340 | 2,637 | 2,237 |
| Applying, which also pays for each entry with cold caches | 312 | 220 | 221 |
| The compiler | 467 | 326 | 337 |
| Alerts' p99, ms | 187 to 192 | 177 | 201 to 205 |

**The path's fixed part fell by a third, and the aim was a half of the whole.** Half as many entries did not cost half. We did not find out why. Code that runs half as often is compiled later, which these young clusters would show most.
The whole was not measured at scale 1 here.

## What had to follow

- A round ended at 3.2M positions, which would have been under 5 for each device, and doubled the checkpoints' cost. It now ends at 6.4M. Replicas cut a segment by themselves at 4.2M, so that limit doubles under a provision.
- A turn of one shard is now 800 KB, or over 40 ms of work on a slow machine. That was a full entry, which was logged early and ended the rounds of reading. An entry of a steady stream that goes alone may now hold 80 ms.
- Growing from six shards to 1,000 nodes moves each slot's replicas 4.03 times in the simulation, where the test allows 4 from twelve. That test still founds twelve, as earlier releases did.

## What lost

| Option | Result |
|---|---|
| Hashing within the parse, and unpacking each column in one pass ([patch](experiments/fused-unpacking.patch)) | We took those loops to be bound by latency, so that more work would hide in them. Decoding stayed at 38.7 ns, and unpacking went from 76.7 to 74.4, on one busy core with both builds at once. They are bound by instructions |
| Encrypting a whole entry ahead of the socket, in place of 64 KiB | We expected each write to wake the other node. An entry of 360 KB took 3.1 wake-ups and 1.2 ms either way ([WriteAheadCost](experiments/WriteAheadCost.java)), so it was taken out again |
| Splitting six shards when a fourth node joins | Not built. Replacing a node passes through four, and would double the entries for good |
| Three shards | Not built. They would pass the limit of 1M devices, and a dead node's share would fall to one other |
| A log that is written ahead, or recycled | 175 µs an entry becomes 132 or 118 ([sync-cost.c](experiments/sync-cost.c)), which is now under 8 ns |
| Sending entries and counting commits without Ratis's threads | Not built. They take about 50 ns now, of which perhaps 30 could go, for a new order of locks in every election |
| Columns of whole bytes, which the compiler would turn into vector code | Not built. We estimate 60 ns less, and 19 bytes more between racks |
| Clients that send packed rows | Not built. We estimate 70 ns, for an unpacker that is safe on any bytes and a second form of every batch in the relay |
| Both builds at once, to cancel the machine's noise | Eight JVMs starved on four cores, and neither cluster was steady. The run was discarded |

## Bytes between nodes

These are from second 52 to 149 of the profiled run at scale 1, on three nodes with heaps of 6.5 GB and twelve shards. **They come to 72 bytes a position, so the target of 60 is missed.**

| Part | Bytes | How we know | With the rounds below, by calculation |
|---|---|---|---|
| The log, to two followers | 36 | Counted at the sockets in a run with no checkpoint | 36 |
| Checkpoints, to the keeper | 9 | The rest of Raft's 44.7 | 6.5 |
| Segments of positions, to two followers | 21 | Each replica's grew by 10.9, and 9.9 chunks of 2 MiB were fetched a second | 19 |
| Segments of alerts | 5 | Each replica's grew by 2.7 | 5 |
| The feed and all else | 1 | At the sockets | 1 |
| **All** | **72** | | **About 67** |

I first took a chunk for 1 MiB, and the target for met. That run's ids end in four more letters, and without them the log has 31.

Its rounds had 7 positions a device where 12 are wanted, since a fifth of the heap was divided among all of a node's groups. But keepers, the catalog and the control group hold no positions, and with six shards they would have left 6 a device.
It is now divided among the replicas that judge, and one more. Those nodes then reach the limit of 6.4M, or 9.6 a device. That was not measured.

| What would reach 60 | Bytes saved, by calculation | Why not |
|---|---|---|
| Rounds twice as long again | 6 | Another 700 MB of heap on each node, and twice the log for a keeper that is elected |
| The standby codes its own segments | 12 | 160 ns a position or more. It is the first thing to build for clusters that name their racks |
| [Device numbers](one-batch.md#device-numbers-do-not-pay) in the log | 6 | No entry could be read by itself, and a standby now keeps its rows as packed entries |

The older 90 to 190 were of releases that sent checkpoints to both followers, as this one still does while a shard has no standby. Positions that come by HTTP are relayed, which added 22 at the sockets.
A sender's own 34 bytes come on top, of which two thirds cross racks.

## Other ways in

One run each on the same four cores, from second 50 to 70. The figures are µs of CPU a position without the compiler, and at these low rates most of that is fixed.

| Way | 0.5.0 | Now | Alerts' p99 in the last 10 s, 0.5.0 and now |
|---|---|---|---|
| NDJSON batches, 80,000 a second | 30.0 | 15.6 | 731 and 193 ms |
| One position a request, 8,000 a second on 4,000 connections | 152 | 132 | 471 and 543 ms |

Release 0.5.0 was still catching up in both, which inflates its figures in the first row and flatters them in the second. In the second, requests queue on their connections, so the longer turn shows in the p99.
The event loops alone took more for NDJSON than before, 3.1 µs against 2.6. Relaying single positions takes 650 calls a second, a fifth of that cost, though owners log only at their turns. Relaying on the turn is the next thing to try there.

## Goodput at ten times the capacity was not shown

Three nodes of one core each played `day` at scale 0.03 for a minute at twice an assumed capacity of 600,000, and then at ten times.

| Offered | Saved a second | Second operator's p99 | Elections |
|---|---|---|---|
| Twice, from cold | 307,000, and 460,000 in the last 10 s | 1.2 s | 0 |
| Ten times | 466,000, but from 47,000 to 1,385,000 in single windows | 12.4 s | 0 |

The mean did not fall, but the nodes were still warming, so there is no peak to hold it against. And the run is not a true overload: it plays the fleet 250 times as fast as life, so that a wait of 3 s spans 150 positions of a device and nearly every device holds some.
The engine's ordering was 30% of a node, and the path about 20%. The generator was also near the end of its heap. The 12.4 s are unexplained. This needs scale 1, on machines of its own.
