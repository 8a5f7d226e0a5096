# The ordinary position: a third off, and no single cause

Subject: The engine's state and speed. Status: current.

## Problem

On the peers' `day` files the engine judged about 2.0M positions per CPU-second, under six times S2ShapeIndex against a target of ten. The
profile was flat: a third the zone index, a fifth finding rows, a seventh the filter. Counters showed work that led nowhere:

| For each position | Files, before | Files, after | Simulator, before | Simulator, after |
|---|---|---|---|---|
| Steps announced to the look-ahead | 0.49 | 0.21 | 0.40 | 0.17 |
| Searches | 0.36 | 0.11 | 0.18 | 0.11 |
| Searches that test a shape | 0.08 | 0.08 | 0.10 | 0.10 |
| Searches that change a pair | 0.04 | 0.04 | 0.04 | 0.04 |

The look-ahead was told of raw positions, so a parked device's noise fetched cells that its smoothed place never needed. And a clearance was a
square, cut short by the nearest cell border even when that lay behind the vehicle.

## How we measured

The machine's load was 20 to 170 on 32 cores, and one build's passes ranged from 320 to 460 ns. So each build got its own class loader in one JVM, and
they took turns of 400,000 positions on one thread. Two copies of one build then agree within about 3%. "Simulator" is `day` at scale 0.05 for 250 s.
A checksum of the decoded alerts was compared before and after each larger step, and none changed it.

## What was kept

Each figure is the time against the row before, for files and then the simulator.

| Change | Time |
|---|---|
| Two passes (`Arrivals`); box clearances stretched along the course; the look-ahead answers for steps near nothing; standing devices before moving ones | 0.81 to 0.83; 0.85 to 0.91 |
| Suspects in one array; timers in buckets, so that those that end early are never sorted (and smaller episodes, from other work) | Within the noise; about 0.9 |
| Decoded rows side by side, keys compared without branches, a filter call with no window | 0.94 to 0.96; 0.96 to 0.98 |
| Three cache misses that nothing overlapped: a table's second slot, the middle of the suspects, the episodes before an enter; no divisions in a cell's scan | 0.94; 0.98 to 1.0 |
| `Math.max` for floats, and no second try of the quick judgement | 0.99 to 1.0; 0.96 to 0.98 |
| No cached reference to the rows, one loop fewer, one check for a row's fixed part: kept for being simpler | 1.0; 0.98 to 0.99 |

The first pass runs the same code as the second, split at the point where an alert becomes possible. It may finish different positions on
different replicas, since clearances differ. That is safe because it raises no alert, and the second pass keeps the batch's order.

`replay` and the engine's benchmark now get huge pages, as nodes and the peers already did. On a separate quiet machine, three runs each of
`waypost bench --files DIR --engine` went from 1.87-2.07M to 2.70-2.94M, and `waypost bench day --engine --scale 0.1 --duration 100s` from 1.43-1.58M
to 1.88-2.02M. The last changes in this entry came after that run. **The target is missed.**

## What lost

| Idea | Time | Why it is out |
|---|---|---|
| One hand-fused method for the plain position, on the row's words | 0.93 to 0.95; 0.96 to 0.98 | It repeats the rules of five classes |
| The same with the filter fused too, all in local variables (`experiments/fused-first-pass.patch`) | 0.90 to 0.93; 0.93 to 0.95 | Likewise. This is the most that tidier machine code can give |
| A loop each for sequence, filter and judgement, so that the filter's divisions overlap | 1.06 to 1.11; 1.05 to 1.10 | Every position's fields go through memory twice more |
| A middle pass for steps that the look-ahead cleared | 0.99 to 1.01 | No gain |
| Groups of 128 or 256 in place of 512 | 1.00 to 1.04; 0.93 to 1.01 | No clear gain |
| Clearances that are narrower or wider across the course; measuring to edges for steps up to 80 m | 1.00 to 1.02; 0.98 to 1.03 | No gain |
| `Unsafe` in place of `MemorySegment` throughout the index | 0.98 to 0.99; 0.95 to 0.96 | Too little for an interface that is being removed |
| Larger inlining limits, no loop safepoints, no unrolling, no compressed pointers, AVX2 | Separate JVMs, all within 10% and the noise | |

## Wrong guesses

- **That it was cache misses.** With a hundredth of the devices, so that everything fits the cache, a position still took 275 to 300 ns. Misses are
  about 50 ns, at 12 ns a line when they overlap and 220 ns when they do not. So a miss that only 2% of positions meet alone costs 4 ns.
- **That it was Java's bookkeeping.** We expected the fused method to save a fifth.
- **That one loop could both read a table's slots and choose among them.** It had too many instructions for the reads to overlap, and took 25 ns
  against 14 for two loops.

## Three costs that the files hide

**Operators.** With 3,000 of them in each of twelve shards, reading a device's operator was a miss, and 8% of the engine at scale 0.2. They are now
read ahead with the rows.

**A stream of edits.** At the rate of 1,000 a second among 20M zones, most devices' operators have been edited since their last position. Each
position then read its cell, and sweeps ran back to back: 940 to 1,200 ns a position against 380 to 460. A megabyte of last versions by cell hash now
answers for most positions, and a sweep passes over a device on one cache line: 590 to 750 ns, the edits' own cost included. Touching whole rows ahead of the
sweep did not help. What remains is mostly the sweep, which looks again at every silent device at each pass.

**Sweeps after a load of zones.** In a cluster's profile they were a tenth of the engine, long after the last edit. Each pass during the load left an order for
long-silent devices, only one of which could be served every 30 s, and the others each caused a pointless pass every 10 s. They now wait without one.
After 20 s of edits in a run of 250 s, sweeps went from 4.2% of the samples to 1.8%.

## What is left

Of about 280 ns on the files: the first pass 77 (the filter is half), the second 71, the look-ahead 52, finding rows 35 and decoding 21. The 7% of
positions that are held as possible glitches cost about 45 ns of that, and only a change of rules would remove it.

In a cluster of three (`waypost bench --files DIR --rate 800000`, at a machine load of 100) the engine and decoding took 480 ns a position over all
replicas together, with followers mostly resting, and writing its checkpoints 32 ns. The profile had the same shape as the engine's alone.
