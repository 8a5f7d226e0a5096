# The port files: many small costs, and no large one

## Problem

On the peers' `port` files (5,000 zones, 4,000 trucks, 7.85 alerts a position) the engine did about 265,000 positions per
CPU-second on a quiet machine, against a target of 500,000. Every replica runs it, so it is also most of a cluster's cost.

Counters gave the work for an average position:

| | A position |
|---|---|
| Look-ups | 0.46 |
| Look-ups announced to the read-ahead | 0.98 |
| Bands read | 30 |
| Exact tests, for a point within a band | 1.6 |
| Revisions hashed to cancel those that both ends share | 40 |
| Margin tests | 5.6, of which 3.7 say "stay" |
| Enters at a device's first position | 3.9 |

async-profiler split the time into the look-up 31%, margin tests 19%, the read-ahead of devices and tiles 13%, writing
enters and exits 15%, and the read-ahead of episodes 6%. No method had more than 13% of its own.

## How we measured

The machine's load was 40 to 135 on 32 cores, and passes of one build ranged from 3.5 to 7.0 µs a position. Alternating
whole passes could not show 5%. So each build got its own class loader and thread in one JVM, and they took turns tick by
tick under a fair lock. A figure is the median ratio of thread CPU time over seven such passes. Ratios still move by about
0.04 between JVMs. Every build gave 1,570,092 alerts, and a checksum of the decoded alerts did not change.

## What we tried

Each row includes those above it.

| Change | Time against the start, one figure for each JVM |
|---|---|
| Fetch no tiles for a step under about 10 m, which is mostly a standing device's drift; with the two changes below the table | 0.94 |
| Fetch the shapes of a device's margins together | 0.93, 0.90 |
| Settle margins first, then fetch only the episodes that change; a step shorter than the margin needs no shape | 0.87, 0.86 |
| Fetch five cache lines of a zone that is left, and one of a zone that is entered, in place of three of each | 0.92, 0.86, 0.84, 0.85, 0.82 |

Two more changes showed nothing at first (1.00, and 1.05 together), so we took them out. Against the build without them,
they then gave 0.96, 0.92 and 0.93 together, and went back in:

- Cancelling shared revisions in a sparser table, without a branch on the outcome. Alone: 0.98, 0.96, 0.97.
- Comparing two narrow vertices with a window at once. Alone: 1.02, 0.97, 1.00, so it is the doubtful one.

| Loser | Time against the build before it | Why it is out |
|---|---|---|
| Leaves of 22 m in place of 45 m (`Tile.STEP_SHIFT` 11) | 0.95 to 1.01 | Up to four times the tiles to compile and hold, on 10 MB now |
| One probe of the episode table for an enter in place of two, and a `long` counter in the loop over wide vertices | 1.00, 0.98, 0.97 | The check for a double enter would fire with the table half changed |
| Sorting each tick's 5,000 positions along a Z-curve, with the sort itself not counted | 0.92, 0.93 | The sort would take back part of it, and `day` would only pay |

In the end, at a load of about 33, the whole took 0.86, 0.86 and 0.91 of the starting time, and 0.88, 0.90 and 0.88 without
those last two changes. So their gain is not certain. Both builds also had a separate change that pools a device's suspects.
We did not measure the cluster again.

## Wrong guesses

**The margin loop is slow on narrow shapes.** A truck is in 190 zones at once, so the zones that matter are large. Most
margin time goes to the wide encoding, 8 bytes a vertex, which the two-vertex loop does not touch.

**It is all cache misses.** Sorting by place makes tiles and shapes nearly always warm, and saved only 8%. We take the rest
to be instructions and mispredicted branches, spread over the whole path, but did not count them.

## What is left

The target is missed. These are the ideas we did not build:

- Keep the nearest point of the edge with each margin, so that a device still near it needs no shape. We estimate 3%.
- An alert head doubles its buffer once more just as it is full, from 16 to 32 MiB. Growing it is 1.6% of a node's CPU.
- Half the alerts come from first positions, since the files have only 50 positions a truck. They cost an eighth of the time.
