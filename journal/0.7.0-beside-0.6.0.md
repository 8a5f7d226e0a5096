# The storm, the main number, a new node and a restart: 0.7.0 beside 0.6.0

Subject: Measurements. Status: a record of runs.

Release 0.6.0 (bf5f523c) and a build of 0.7.0 took turns at scale 1, on a virtual machine of 32 cores that ran nothing else, though its host had other tenants. Each ran its own generator and checker, and each pair had a new seed.
Every alert was checked, and no run broke a promise. Promise 5 applies only to the main number's runs. "Wait" is how long the machine's cores together waited for the host's.
Where there are faults, [one-machine.py](experiments/disasters/one-machine.py) gives each node four cores and 6.5 GB of heap.

## `all` with a kill, before the work on speed

Build c7d8e82f has the new memory plan and the new rules of order, which had not run at this size, and none of the later work on backlogs and waits.
The command is `one-machine.py ./waypost all SEED 60 120 75:kill`. The storm and the redraw come at second 70, and a node is away from 75 to 90. No run's wait was over 8 s.

| Seconds, for seeds 8101; 8102; 8103 | Target | 0.6.0 | c7d8e82f |
|---|---|---|---|
| The storm has drained | Half of 0.6.0's | 76.5; 68.1; 72.4 | 75.8; 74.7; 78.6 |
| Its last alert, of any device | | 144; 133; 139 | 141; 142; 147 |
| Live alerts' p99 | 0.5 | 0.64; 0.95; 1.47 | 0.72; 0.83; 0.82 |
| Their worst 10 s | | 1.2; 3.7; 2.2 | 2.2; 2.6; 1.7 |
| The slowest | 3 | 8.1; 7.1; 5.2 | 4.2; 6.7; 12.2 |
| The redraw: reporting devices at p99 | 10 | 9.2; 9.5; 9.6 | 9.4; 10.0; 9.2 |
| Silent ones, the slowest | 20 | 68; 30; 73 | 71; 33; 73 |
| The first minute's slowest alert | 5 | 8.2; 6.3; 2.2 | 5.8; 3.8; 6.8 |
| Wrong visits in 10,000 | | 0.37; 0.39; 0.44 | The same |
| Full collections | None | None | None |
| Batches refused, all for a `hole` | | 175; 16; 269 | 393; 130; 336 |

**The fixes broke nothing at this size, and the drain's median is 5% longer,** which is inside 0.6.0's range.
In the drain the two survivors computed for 80 to 89% of their cores' time, idled for 5 to 8%, and idled with a disk's request under way for 6 to 13%. Those of 0.6.0 did much the same.
The threads that apply entries had 39 to 44% of the cores, replication 12 to 13%, history and checkpoints 8 to 9%, the collector 6 to 7%, the compiler 5 to 6%, and the senders' connections 4 to 5%.
A node held up to 18M positions, and its live heap reached 5.3 GB.

The slowest live alerts were not the kill's, which cost 2.5 to 4.2 s. They were due as the drain ended.

## `all` with a kill, after the work on speed

Build 65ab04b8 has all of that work. The command is `one-machine.py ./waypost all SEED 40 95 55:kill`, which is shorter than the first comparison's: the storm comes at second 50, and the live load ends 85 s later. No run's wait was over 9 s.
The generator of 0.6.0 does not give the two figures that are missing.

| Seconds, for seeds 8401; 8402; 8403 | Target | 0.6.0 | 65ab04b8 |
|---|---|---|---|
| The storm has drained | Half of 0.6.0's | 67.1; 66.0; 72.2 | 75.5; 67.6; 72.7 |
| Its last alert, of a device whose whole backlog came | 15 after the drain | | 77.6; 67.6; 76.0 |
| Of any device | | 134; 140; 140 | 139; 131; 137 |
| Live alerts' p99 | 0.5 | 1.93; 0.74; 0.75 | 0.79; 0.73; 0.65 |
| Their worst 10 s | | 3.1; 3.2; 1.7 | 2.4; 2.0; 2.0 |
| The slowest | 3 | 6.4; 13.8; 11.1 | 3.9; 2.5; 3.1 |
| The redraw: reporting devices at p99 | 10 | 10.4; 9.1; 9.3 | 8.6; 8.8; 8.8 |
| Silent ones at p99 | | | 16.3; 16.2; 15.8 |
| Silent ones, the slowest | 20 | 67; 26; 28 | 31; 27; 27 |
| The first 40 s: the slowest alert | 5 | 7.1; 2.6; 4.4 | 3.0; 2.6; 2.1 |
| Wrong visits in 10,000 | | 0.54; 0.40; 0.40 | 0.40; 0.25; 0.28 |
| Full collections | None | None | None |
| Batches refused, all for a `hole` | | 61; 42; 131 | 367; 235; 294 |

**The drain misses its target, and was longer in every pair,** by 13, 2 and 1%. The survivors computed for 83 to 91% of their cores' time, and the threads that apply entries had 42 to 46%.
**The slowest live alert takes under a third as long,** by the medians, though only one run of three met its target. The live heap reached 4.6 GB.
In the first run of 0.6.0 the generator itself was up to 1.3 s late at p99, in some 10 s, which may count against that release.

## The main number

Build 99f12551 has the fixes of order and memory, and the first changes to splits, restarts and senders. Each run was `waypost bench day --scale 1 --seed N --warm-up 60s --duration 90s`, in which each node sees all 32 cores.

| Seed | Build | Positions per CPU-second | p50, ms | p99, ms | Worst 10 s p99, ms | Slowest alert while warming up | Wrong visits in 10,000 | Wait |
|---|---|---|---|---|---|---|---|---|
| 8201 | 0.6.0 | 264,204 | 133 | 227 | 259 | 1.5 s | 0.03 | 12 s |
| 8201 | 99f12551 | 270,126 | 132 | 228 | 297 | 0.5 s | 0.03 | 11 s |
| 8202 | 0.6.0 | 272,764 | 131 | 222 | 225 | 1.6 s | 0.03 | 33 s |
| 8202 | 99f12551 | 263,269 | 132 | 227 | 293 | 0.6 s | 0.03 | 78 s |
| 8203 | 0.6.0 | 274,047 | 132 | 226 | 257 | 1.8 s | 0.02 | 3 s |
| 8203 | 99f12551 | 250,454 | 133 | 224 | 228 | 1.3 s | 0.02 | 75 s |

**The median is 3.5% lower than 0.6.0's.** The pairs give 1.02, 0.97 and 0.91. The new build had the busier host in the last two, so these runs cannot tell the fixes' cost from the host's.
With the alerts that waited for a gap, the p99 was 3.4 s in all six.

## A fourth node joins, and then all are killed

Build 91e2052c has the work on splits and restarts. The command is `one-machine.py ./waypost day SEED 60 180 60:grow 205:power --shards 5`. So the restart is that of four nodes and ten shards.
**There are only two pairs,** since a run takes seven minutes and there was no time for a third.

| Seconds, for seeds 8301; 8302 | Target | 0.6.0 | 91e2052c |
|---|---|---|---|
| The first minute's slowest alert | 5 | 5.6; 2.5 | 2.9; 4.7 |
| The slowest alert while the node joins and five shards split | 2 | 1.9; 2.1 | 0.8; 0.9 |
| From its start until the last split | | 57; 45 | 63; 75 |
| The slowest alert of the restart | Half of 0.6.0's | 16.6; 24.6 | 21.6; 20.4 |
| From the kill until the last node serves | | 7.4; 9.1 | 9.2; 9.4 |
| Until the first shard has an owner | | 10.5; 12.2 | 10.9; 11.0 |
| Until the last has | | 15.5; 20.0 | 18.1; 15.1 |
| The slowest acknowledgement of positions due 24 s after the kill | | 0; 2 | 3; 1 |
| The slowest alert of those | | 1; 9 | 16; 12 |
| Wrong visits in 10,000 | | 0.05; 0.06 | The same |
| Full collections | None | None | None |
| Wait | | 2; 76 | 262; 57 |

**The join meets its target,** with less than half of 0.6.0's delay. On this machine 0.6.0 is itself near the target, and far from the 9 to 32 s that it took on slower ones, where the new build was not run.
In the first 30 s of the join, the three old nodes were 23 to 44% busy, against 49 to 61%, since the splits now follow the moves.

**The restart misses its target, and is no shorter.** Its tail is longer, too: some alerts still took 12 to 16 s when acknowledgements had nearly caught up. That was not traced.
[Where a restart's time goes](where-a-restart-goes.md) has the phases.
