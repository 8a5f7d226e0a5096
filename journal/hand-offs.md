# Judging once: hand-offs to the standby's memory

Subject: Replication and failover. Status: superseded by [deleting-resting-standbys](deleting-resting-standbys.md).

They make scale 1 1.18 times as fast, for 42 more bytes a position. [The last section](#the-decision) has the runs that decided to keep them.

## Problem

At scale 1 a shard has 333,000 devices and 67,000 positions a second, and its standby [judged every one again](fixed-roles.md#a-standby-that-trails). With no standby at all, 0.3.0 was 1.39 times as fast. But a round is 48 s of
traffic and 3 to 4 s of work, and the slowest alert after a kill may take 3 s.

## Prices

[HandOffCost](experiments/HandOffCost.java) has one such shard. These are CPU times in warm code.

| Step | Cost |
|---|---|
| Judging a second of traffic | 63 ms, or 0.95 µs a position |
| Capturing the engine; packing it | 90 ms, three quarters of it for the 7% of devices with extras; 60 ms |
| Loading it | 170 to 260 ms. The first three loads of a process took 830, 570 and 370 ms |
| The first 10 s after a load, when no device knows how far its nearest edge is | 200 ms more |
| Its size | 53 MB. A device has 88 B of row, 15 of episodes and 53 of extras |
| Sending it, both sides, in a cluster's profile | About 100 ms |

The roofline is one judgment and no more bytes. Every design below pays in bytes, in CPU or in the length of a takeover.

## Options

Only the last was built. The others' figures are calculated from the prices above and from what the experiment counts.

| Design | Share of the standby's CPU saved | More bytes a position | Why not |
|---|---|---|---|
| Catch up on every core, from the checkpoint | All | 0 | Two shards may land on one node with 8 s of work, which is 2.7 s on its three free cores. And the meter, the sweep and the order of alerts tie a shard's devices together, so the parts would not give the dead owner's alerts |
| Send the results of the zone searches | A fifth | A few | The index is only a fifth of a judgment |
| Send each entry's changed rows | Three quarters | Over 50 | Every write to a device would have to mark it, and one that did not would give wrong alerts after a failover |
| Send what changed in 10 s | Three fifths | 46 | I expected a third of the whole state, and it is three quarters. A row still differs by 69 B and 14 of tags, of which 45 are the filter's floats and hashes. Of the extras' bytes, 92% are in devices that changed. Both sides would also keep an unpacked copy |
| **Send the whole state, as seldom as a takeover allows** | Three fifths or more | 50 to 65 | |

## The design

A hand-off is a checkpoint without its history. It has the engine, the notes, and for each entry what judging added to the history: the alerts, and the context that `replay` needs. The standby appends the positions from its own log,
so its segments are the owner's byte for byte. It keeps the engine packed, and loads it only if it must.

| Question | Choice | Why |
|---|---|---|
| What of imports, erasures, splits and a new generation of the catalog? | No hand-off leads past one, so the standby judges it | They change the history in other ways, and are rare |
| When does a takeover begin? | After 0.3 s of silence | The election's 0.8 s used to be idle. This and the next row raised the allowance on four cores from 0.5 s to 1.3 s. Without them, a load alone took most of it |
| Where are the entries that were put off? | In memory | The log bypasses the page cache |
| Is the code warm? | Judging is, since the node owns other shards. A node loads each state that it is given until it has spent a second on that | See the first three loads above |
| Who catches a wrong owner? | The standby judges one round in 16, as on small shards | That is up to 13 minutes at scale 1, where it was a second. It is the main loss beside the bytes |
| Across racks? | No hand-offs | At scale 1 they are 100 TB a month. At an assumed $0.02 a GB between a cloud's zones that is $2,000, to save under one core |

Hand-offs are due by work and not by time, so a faster engine makes them rarer.

## Measured

One run, of one full shard: `day` at scale 1/12 with splits switched off. Three nodes and the generator shared four cores of an overloaded machine. The allowance was then 1.38 s. The owner was killed just as it began a hand-off,
which is about when its standby has most to do.

| | |
|---|---|
| From the kill to the new owner | 2.1 s, of which 1.05 s after the election |
| The slowest alert | 2.9 s |
| Promises 1 to 5 | Held |
| Hand-offs in the 145 s before the kill | 13, of 47 MB each: 64 B a position |
| The owner's CPU for them, without the sockets | 0.19 µs a position |
| The standby's thread, against the owner's | 0.95 against 1.25 µs a position |

**So this run saved no CPU.** The standby still judged about three fifths of the profiled minute. Work is counted by the clock, which that machine inflated, and a round may have been one that is checked; I did not find out which.
The gain of about 0.7 µs is a calculation until it has been measured at scale 1 against `--rest never`. Since 2.9 s leaves no slack, I cut the allowance to 1.28 s, and did not run that again. At scale 1 a node takes over two shards at once.

## What I got wrong

- I expected a hand-off to be little more than a copy of the rows. The rows are a small part of the capture, and sending costs more than packing.
- I expected to halve the bytes between nodes beside this. Hand-offs alone send more than that target allows. With a state of this size and a failover of 3 s, I found no way to have both.

## Left to try

- Hold a ripe checkpoint back until a hand-off would be due. I estimate 8 B and 0.06 µs a position.
- Send the keeper the engine with only every second checkpoint: 8 B.
- Load on two threads, which would add about a sixth to the time between hand-offs.

## A first probe at scale 1

This is one run of each setting, with `waypost bench day --scale 1 --seed 310201 --warm-up 60s --duration 90s`. Every promise held in both.

| Setting | Per CPU-second | p99, ms | Slowest, ms | Seconds that the machine's cores waited for their host |
|---|---|---|---|---|
| `--rest never` | 125,906 | 261 | 1,015 | 595 |
| Hand-offs | 165,872 | 208 | 367 | 96 |

It decides nothing. A quiet host makes them wait 5 to 10 s, and an earlier run with 968 s lost a sixth. Nor does it show a gain over [the 166,000](cost-of-the-new-order-stage.md) from before all the work on speed.

## The decision

One more run of each, on a quiet machine of 32 cores: `day` at scale 1, from 60 to 150 s, with a profiler on. Parts that hand-offs do not touch, such as routing and the clients' sockets, agreed to 3%.

| | `--rest never` | Hand-offs |
|---|---|---|
| ns of CPU a position. Release 0.3.0 took 4,070 | 5,505 | 4,673 |
| Of those in the engine | 2,113 | 1,238 |
| In checkpoints and peer sockets | 425 | 601 |
| Cores | 4.42 | 3.75 |
| Cores from 10 to 50 s, while the code is cold | 6.1 | 7.8 |
| Bytes of requests between nodes a position, without segments | 73 | 116 |

So the gain is real, and about what was calculated. The bytes are fewer than in the first run because 32 cores are allowed 1.8 s. Nodes of four cores send more and gain less.

I took them out all the same, and that was too soon. The only kill had taken 2.9 s, and at scale 1 [an allowance of 0.9 s had once taken 2.4 s](fixed-roles.md#a-standby-that-trails), so I expected over 3 s. Then it was measured, once,
at scale 1 on three nodes of four cores with seed 410301. Every promise held.

| The slowest alert when a node is | 0.3.0, in an earlier run | Hand-offs |
|---|---|---|
| Killed, and comes back | 1.5 s | 2.1 s |
| Frozen, and comes back | 1.5 s | 1.5 s |

So they went back in, since the main number matters most. That run did not record which standbys were resting at the faults, or how much they had put off, so it may not show the worst case. On four cores a state of 58 MB is near the size at which hand-offs stop.

Memory needed no change. A node keeps room for the engines of two replicas in three, loaded or not, and a packed device is a third of a loaded one at most.

What they still cost: the target for bytes is missed by more, a wrong owner may go unnoticed for 13 minutes, and a cluster in three racks gains nothing. `--rest never` undoes the first two, but for the bytes that were over the target before.

## A second failover at scale 1

On another machine, whose cores waited 702 s for their host, the slowest alert took 12.4 s after a kill and 2.96 s after a freeze. The nodes had caught up with their cold start only about 10 s before the kill. There was no run with
`--rest never` beside it, so it neither blames hand-offs nor clears them. The limit of 3 s has held in one run of two, and is not proven.

## The first allowance again

Release 0.5.0 goes back to the allowance of 0.3.0, since the limit of 3 s was not proven with the larger one. A state of 52 MB now takes too much of it to load, so shards at scale 1 get no hand-offs. By the table above that costs 18% more CPU a position and saves 43 bytes; it was not measured again.
Their owners are again checked within a second. `HandOffsTest` now sends 16 MiB, and has 52 MiB as the state that is too large.
