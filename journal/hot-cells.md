# The port files: many small costs, and no large one

Subject: Zones and the catalog. Status: current.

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

## The second pass: the whole path

A profile of three nodes at 250,000 positions a second, 40,700 per CPU-second, gave the engine 47%, the compiler 7%, the collector 5%,
the feed 4%, alert segments 3%, appending to the history 3% and checkpoints 3%, nearly all of that sorting and encoding open episodes.
The geometry is in [edge-patches.md](edge-patches.md).

| Change | Effect |
|---|---|
| Open episodes sorted by zone in 8 bytes, with holes, in place of a hash table of 16-byte slots at most three quarters full | No change in the engine's time (0.99). A truck that appears in 190 zones takes 2 KB and not 4 to 8 |
| Checkpoints hold rises in zone, with no sort, and keep the bytes of episodes that have not changed | 2.6 bytes a pair. Writing episodes went from 2.6% of a node to under 1%, though checkpoints had become frequent |
| Episodes that stay unchanged from one checkpoint to the next are kept only as those bytes, and restored as a copy | Not measured alone |
| A group of alerts states its counts and puts exits first; an item leaves out what it shares with the one before | The feed counts without decoding, and the visit filter skips three alerts in four. It went from 2.3% to 0.2%, of which running it on the owner alone explains two thirds |
| An alert head grows eightfold, and then to its full size | Growing it had been 1.3% |
| A dense table of lingers | Finding the next linger had been 17% of the engine on the simulator's port, and 29% with 50,000 zones. It still reads every open pair |

Alerts keep their zone's id. A number would save about 3 of an enter's 6 bytes, but the history would then need the catalog to be read,
and the feed would look up each name that the engine now looks up. We did not build hints from the owner to the followers either: resting
followers took away the threefold cost first.

With those, the patches and resting followers, single runs on a shared machine with 4 GiB heaps gave 66,000 and 80,000 per CPU-second at 400,000 a second, and
106,000 at 600,000. The engine was then 29% of a node. The largest other shares were the compiler, 14 to 18% even after 30 s, the collector, and sending
checkpoints and segments.

With `--reader-per-shard` and later changes to the rest of the path, three runs at 600,000 a second gave 118,000 (113,000 to 122,000), with a p99 of
212 to 607 ms. One at 700,000 was not sustained. The load from others was 26 to 80.

## Why 400,000 a second failed

Run again on the old code, it broke promise 5 though positions were acknowledged within a second after the first 10 s.

- **One reader cannot catch up.** The load raises 3.1M alerts a second. A reader asks every shard for a page and waits for the slowest, and got at most 3.8M
  a second. So the 9 s that a cold start put it behind were still 7 s after 30 s. The same now happens at 800,000 a second, with 6.3M alerts; `--reader-per-shard` is for that.
- **The heap fills.** Each lap of the file brings 4,000 new trucks that never leave their 190 zones. Each node held all of them, had filled 4 GiB by the end and made a
  full collection. After the same run a node now holds 1.3 GB.

Laps still grow each shard's checkpoint, by an estimated 1 MB a second at 800,000. By the rule in `Rounds`, followers stop resting at about 50 MB, so a long run of the
files is slower than a short one. A real port has a fixed fleet.

## Cost against overlap

`waypost bench port --overlap --duration 200s --port-zones N`, 4,000 trucks, three runs on a quiet machine, side by side with other benchmarks:

| Zones | Open pairs a truck | Alerts a position | ns a position | ns an alert | Heap bytes a pair | Checkpoint bytes a pair |
|---|---|---|---|---|---|---|
| 500 | 22 | 0.93 | 1,119 (1,057 to 1,119) | 1,208 | 84 | 6.4 |
| 5,000 | 196 | 8.3 | 3,357 (3,232 to 3,605) | 406 | 20 | 2.6 |
| 50,000 | 2,019 | 84 | 41,149 (40,341 to 44,009) | 490 | 12 | 2.0 |

The heap figure includes each truck's row and the engine's fixed buffers. Alerts rise with overlap here, so the table shows only that the cost of each stays level.

## What is left

- Looking for a linger that is due reads all of a truck's pairs. A heap by due time would not, but would double the bytes of a pair.
- The search for a dock, 3% of the engine, scans its whole cell.
- Half the alerts of the files come from first positions, since they have only 50 positions a truck. They cost a twelfth of the time.
