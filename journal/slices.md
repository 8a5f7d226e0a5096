# A shard is judged in slices

Subject: The engine's state and speed. Status: current.

## Problem

A shard was one engine on one thread. It could not be captured, loaded, caught up or split in parts, however many cores were free.
More Raft groups are no cure, since 48 shards cost twice as much as 12. An earlier trial found that 16 engines of fixed slots cost the same as one, but it had few operators and never emptied the cache.

## The design

| Part | What it keeps |
|---|---|
| `Slice` | An ordinary `Engine` with the rows, timers and queues of some slots. It knows only the operators that have a device there |
| `Common` | An `Engine` with no devices. It has every operator, reads the catalog's edits once, and goes through each tick first |
| `OperatorClock` | One for each operator, which the slices share and only read |
| `SharedMeter` | One credit and one debt for each operator |

A slice that first meets an operator copies its pending sweeps from `Common`. An edit of job zones is read once, and routed by the devices' slots.
Alerts and outcomes are joined in the order of the slots, so threads change no byte. Each device has the alerts that one engine gives it, but an entry's alerts now come slice by slice.

**The meter deals in rounds.** Each slice starts with an equal share. What is left then goes to those that ran out, until it is spent. So one device can still have the whole allowance.
If any slice has an operator's rows queued, that operator's clock stands in all, which is what saved rows say to a replay.

**Slices are made by one rule.** After a tick, a slice with over 256 devices and over an eighth of its shard's slots is halved. A tick halves 16,384 devices at most, and a larger slice is halved alone, at every eighth tick.

| Case | What that rule does |
|---|---|
| A new shard | It starts as one slice, and has eight at about a thousand devices |
| A small shard | It stays whole, and pays nothing |
| A shard of rules 5 | It becomes the only slice at its first entry of rules 6, and is halved seven times. The first halving reads all its devices |
| A shard that has split | It has four slices, and soon eight again |
| A split inside a slice | That slice is cut there first. The planner and the halving pick the same middle, so this needs an override or a small shard |

`Helpers` lends free cores to an entry that is on course for 30 ms, or for 1 ms while others wait behind it, and to every capture, load and move. A helper gives its core back after any slice if another shard wants it.

## The calm cost

[SlicesCost.java](experiments/SlicesCost.java) and [SliceDuel.java](experiments/SliceDuel.java) have one engine and the slices take turns on one thread, an entry of 100 ms each, with 32 MB read before each turn.
This is one shard of `day` at scale 1: 333,724 devices, 3,000 operators and 20M zones. One engine took 690 to 970 ns a position on a busy machine. All builds gave as many alerts.

| Slices | Rows in a group | Against one engine |
|---|---|---|
| 16 | 512 | 1.10 to 1.18 |
| 16, with one set of scratch arrays for all | 512 | 1.09 |
| 16 | 64 | 1.16 |
| 8 | 256 | 1.10 |
| **8** | **128** | **1.08 to 1.09** |
| 4 | 512; 256 | 1.08; 1.05 |

**So the calm cost has risen by about 8% of the engine's time, or 60 ns, and the aim was that it should not.** About 2 points are cache misses on the slices' own `Operator` objects, 1.3 are dealing the rows, and the rest is spread thinly over scratch that has gone cold.
Separately compiled copies of one build differed by 5%, so only ratios within a copy count. Putting an operator's hot fields side by side showed no gain beyond that noise.

One shard of `platform` has 625,085 devices and 28,785 operators. With an empty catalog, which leaves the operators' cost bare, eight slices took 1.15 to 1.21 times as long, or about 110 ns more.
They had 113,164 `Operator` objects together, which is an estimated 70 MB, and their checkpoint was 56.5 MB in place of 50.1.

On three busy nodes at scale 1, gathering the slices' rows took 80 ns a position for both judging replicas together, which is about four times what the harness shows. Slices that read the entry's columns in place would save most of that.

Eight was chosen over four for nodes of eight cores, and because a halving then stops a shard half as long.

## What it buys

These are by the wall clock on four cores, with 333,200 devices.

| | One engine | Eight slices |
|---|---|---|
| Judging once the code is warm, with entries of 100 ms; of 500 ms | 1 | 0.49 to 0.65; 0.42 to 0.55 |
| A warm capture | 65 to 77 ms | 35 to 62 ms |
| A warm load | 117 to 143 ms | 71 to 89 ms |
| Giving up half the slots | Seconds | 2 to 3 ms, and [the new shard's files](splits.md) |
| Halving a slice after that | | 37 to 54 ms |

In a storm at scale 1 with the cores 90% busy, helpers did 15% of one node's applying.

**A compaction misses its 50 ms.** [MoveCost.java](experiments/MoveCost.java) gives 290 to 330 ms on one thread, and 135 to 270 ms on four. About half is copying each slice into an engine for the new catalog.
Taking the rows over in place would save that, but every stage holds its catalog in final fields. Moving one slice at each entry does not help once an edit follows, since no slice of the old generation can judge by it.

## Options that lost

| Option | Why |
|---|---|
| Sixteen whole engines | An edit makes its operator known, so each would hold all 30,000, and would look at every one at each new version |
| One shared `Operator`, with each slice's part beside it | Rows hold the operator's number, and two threads would number new operators in either order |
| The whole allowance for each slice, with the debt settled afterwards | One entry could take eight allowances |
| A fixed share for each slice | One device's backlog would get an eighth |

## Wrong guesses

- I first gave each slice a copy of every operator's clock. In a storm an entry names 3,000 late operators, and taking those in sixteen times was 2.3 of 27 s of applying.
- I took slices to overdraw an allowance as one engine does. Each can overdraw by a group of rows, so groups of 512 made the bound sixteen times as large. With groups of 128 it is twice as large.
- `Arrivals` took a row's length from the next row's offset. Among dealt rows, that queued other slices' rows too, and doubled alerts. The test of the allowance found it.

## What is left

- **A redraw still waits for its operator's clock**, which stands while any of that operator's rows are queued. In one run of `all` at scale 1 on slow cores, reporting devices had a p99 of 14 s, and the slowest silent one took 76 s. Whether the meter or our lateness held them was not measured.
- Each slice has a fixed share of the heap for long episodes and pasts, so one very large device is put away sooner than before.
- A flat table of the operators' hot fields might win the calm cost back. Those misses take 100 ns at scale 1 even in one engine.
