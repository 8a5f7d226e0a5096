# A backlog as one run gains a twelfth, and not a half

Subject: The engine's state and speed. Status: current.

## Problem

The storm of `all` takes about 70 s to drain on three nodes of four cores, and the aim was half of that. The plan blamed held positions for being objects, and a backlog for being judged row by row.

## Where the time goes

These are shares of five survivors' CPU over the drain and the release, at scale 1 on [six nodes](the-storm-on-six-nodes.md), before these changes. A third of the engines are standbys.

| Part | Share, % |
|---|---|
| The track filter | 5.2 |
| Zones, margins and alerts | 9.4 |
| Holding rows; reading them back | 2.2; 2.2 |
| The rest of the engine: finding devices, order, times, waits, reading ahead | 24 |
| Dealing rows to slices; a standby's unpacking; captures | 1.1; 1.6; 1.8 |
| The compilers | 9.5 |
| The collector | 7.4 |
| History | 7 |
| Clients' sockets and checks; the owner's packing | 3.7; 3.4 |
| Peers and Raft | 5 |
| Reviews | 3 |

No method has 2% to itself. Held positions, with all that the collector does for anybody, are 12%. So the plan's cause was a small one.

In one engine a backlog's row took about 950 ns. The filter and the zones, which any design needs under these rules, are 45% of that. The fixes since 0.6.0 had added 3 to 6% and 26 bytes of garbage.

## What each change gains by itself

[StormDuel](experiments/StormDuel.java) has builds take turns at each entry of the storm's devices, in eight slices, with a drain of 30 s. The machine was shared, so only ratios count. Alerts, digests and saved state were the same byte for byte in every run.

| Change | The engine's time |
|---|---|
| An upload's rows follow its first as one passage, and `Terms` remembers the span of times that gave a version | 4.5% less |
| `ReadAhead` reads 48 uploads' devices at once, and their held runs | 1% less |
| Blocks are decoded into reused `Sheet`s and written without branches. `isUnusable` reads no operator | 1.5 to 2.5% less |
| `Tail` is one array, and a `Backlog` has no queue until it has a block: six objects for a held run, where there were ten | Within the noise |

Together, on new seeds:

| ns a position, in three passes | 0.6.0 | Before | After |
|---|---|---|---|
| The storm's devices, seed 8201 | 1,236; 1,012; 970 | 1,207; 1,041; 1,003 | 1,170; 976; 924 |
| Bytes allocated | 139 | 166 | 139 |
| With the live fleet, seed 8202 | | 1,153; 1,004; 1,116 | 1,080; 953; 1,042 |
| That fleet before the storm | | 2,913; 1,606; 1,156 | 2,844; 1,662; 1,157 |

That is 6 to 8% of the engine once it is warm, and so 3 to 4% of a node. What did matter at full size was [how held positions were paced and charged](bugs/held-backlog-is-released-once-a-turn.md), which no small run shows.

## Pacing it harder

The survivors are idle for 11 to 20% of a drain. I suspected the half second for which all backlog rests once any live batch has waited, and the two places in flight that backlog has.
[A patch](experiments/pacing-trial.patch) changes the way every 3 s within one run. This is `all` at scale 0.2, on two survivors of two cores that the generator shared. Each row has four to six windows from the midst of the drain.

| Way | Cores busy | Backlog, MB a second | A live batch's p99 at its owner, ms |
|---|---|---|---|
| As it is | 1.6 to 1.8 | 5 to 20 | 317 to 889 |
| A rest of 120 ms | 1.7 to 1.8 | 8 to 17 | 483 to 919 |
| A third place in flight, in only two windows | 1.5 and 1.9 | 12 and 16 | 470 and 475 |
| Both | 1.5 to 1.9 | 9 to 16 | 396 to 577 |

Backlog rested for under a third of any of those windows, and no way stood out.

The same patch then ran once on six nodes at scale 1, where the drain is only eight windows long. Backlog rested for 2 to 12% of each. The five survivors used 21 to 23.5 cores in every way, with about 3 idle. So the pacing stays. It was not tried on three nodes at that scale.

## What was not built

| Option | Why not |
|---|---|
| Filter 64 uploads side by side, in the [vector lanes](vector-lanes.md) | The filter is 5% of a node, and each surprise breaks its lane's chain |
| Stop standbys in a storm | It would save about 16% on six nodes, and nothing on three with one dead. A kill in the storm would then take 5 to 15 s |
| Rehearse more kinds of trouble | In the storm's first 20 s, compiling again took 8.1 s and first compilations 6.4, by the compilers' wall clock at scale 0.12. No method but `Edits.report` had 6% of that. At scale 1, only 2.7% of the CPU ran code that was not yet optimised |
| Longer rounds between checkpoints | A takeover without a standby replays the round |
| Arm a late operator's timers by its clock's present rate | Waits would end late, by a time that no export records. Only a wheel for each operator's clock is exact |

## Wrong guesses

- I expected reading ahead to gain 5%, since a group of 128 rows has only four devices, whose misses cannot overlap. But an upload pays them once for 30 rows.
- I took the compilers' work for a few large methods that were thrown away again and again. It is a long tail.

## What stands in the way

On three nodes, the two survivors' eight cores are 80 to 89% busy for 75 s. If the live load takes 2.5 of them, a row of backlog costs about 3 µs in all, of which the filter and the zones are 0.4.
A drain in 35 s allows 1.8 µs even if no core is ever idle, and the other 2.6 are spread as the first table shows.
