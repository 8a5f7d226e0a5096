# Splits in turns and in the background

Subject: Replication and failover. Status: current.

## Problem

While a fourth node joined three at the full load, [alerts were 9 to 32 s late](restarts-and-splits-at-full-load.md), against a target of 2 s. In `platform`, [followers fell up to 90 s behind in their splits](platform-for-twenty-minutes.md#what-holds-up-the-slowest-alerts), and were then elected.

## Where the time went

I logged each step in `grow` at scale 0.15, with shards of 120,000 devices. Four nodes and the generator shared four cores, so the steps are slowed by each other, as on a busy node.

| Step, from the logging of the split | ms | Who stands |
|---|---|---|
| The entry is committed and judged | 40 to 110 | Both halves |
| The slices part | 10 to 40 | Both halves |
| The upper half is captured, and its segments and checkpoint are written | 60 to 220 | Both halves, though only the upper needs it |
| The new replica opens | 60 to 200 | The upper |
| It is elected, and commits its first entry | 150 to 310 | The upper |
| Each half halves its four slices | 150 to 400 for each of the eight entries | Both, just as they catch up |

The least is one commit, writing half the state and an election. For 800,000 devices that is about 35 MB and a dozen syncs, or 0.2 s. The parting itself needs a few milliseconds.

So the write that I had come for was the smaller part. The log also showed these:

- **Halving cost more than the split.** It captures the whole shard once and reads it twice, on every replica that judges. It is paced by entries, and entries come fastest in a catch-up.
- **The new node was made the owner of three shards of five,** since a move put it in the place of each node that it relieved. It took them in cold code, and then gave two back.
- **An owner that must leave handed over to the first follower that had the log,** whether or not that had an engine.
- **The keeper began only after the split,** by loading the whole shard. Until it had finished, the new shard had two replicas, and the next split had begun.
- Alerts stay late for seconds after the stall, with the p99 calm again. I take those to be devices whose waits for a gap were lengthened by it, but did not name them.

## What it does now

| Change | Where |
|---|---|
| A large shard splits only while its three nodes have no other split, move or hand-over. Shards with no node in common split side by side | `Planner`, `Aftermath` |
| A node gives away what it only keeps first. A newcomer gets one shard to own before the splits begin | `Planner` |
| An owner that must leave waits up to 30 s for a follower that has caught up | `Departures` |
| Both followers catch up before the split, no node may be late, and the run-up's checkpoint takes its turn | `SplitRunUp` |
| The thread that applies only parts the slices. Capturing and writing the upper half is the entry's sequel | `Splitting`, `Machine.Sequel` |
| The old shard's own checkpoint waits for 2 s more | `Splitting` |
| Each half halves one slice at every 48th entry | `SlicedEngine`, under rules 7 |
| An election passes over a replica with a split to carry out, unless the other has more to load | `Roles` |
| An elected replica can hand over while it loads | `ApplyLoop` |

**Durability is as it was.** [Writing in the background had lost](splits.md#options-that-lost), because a follower could take the old shard's next checkpoint and then lose power. A sequel counts as a checkpoint that is being written, so the replica takes no other and is not stopped until it has ended. If it fails, the replica restarts and applies the split again. The new replica still opens only from synced files.

## Measured

`grow` at scale 0.15 on those four cores, with seed 9101 and one run each. Promises held in all three.

| Build | Slowest alert | Seconds with a p99 over 1 s |
|---|---|---|
| Before | 4.1 s | 9 |
| With an early form of the turns alone | 3.2 s | 6 |
| With all but the turn of the run-up's checkpoint and the 2 s | 1.5 s | 1 |

In the last run a shard stood for 5 to 62 ms at its split, where it had stood for 140 to 1,020. The new shard had an owner 0.3 to 0.5 s after the split was logged, and once 1.0 s.
The five splits and the moves took 35 s from the first move, where they had taken 25.

[SplitTime.java](experiments/SplitTime.java) has a shard of the real size, under a light load. These are its slowest acknowledgements, in ms.

| Devices | Before | After |
|---|---|---|
| 1,000,000 | 995 | 476 |
| 500,000 | 340 and 524 | 181 and 376 |

The other changes were not measured one by one.

[One run of `platform`](platform-before-0.7.0.md), at eleven twelfths of its load, had all of them, and other changes too. Its 24 splits took 163 s in all, and the slowest alert of that time took 2.5 s.
On its 72 replicas the old shard stood for 82 to 1,020 ms, typically 152, and the new one's files took 0.4 to 2.3 s, typically 0.75.

### What is left

- **`grow` at scale 1 is not among these runs,** so they do not show that its target of 2 s is met.
- The old shard stands ten times as long in `platform` as in my runs. I expect that to be the copy of its 30,000 operators for the new shard, but have not profiled it.
- About one new shard in three elects a follower first, which has opened its replica sooner, and is then handed over again.
- A planned hand-over may go to a follower that is 16 entries behind.

## Compaction

A move to the next generation of the catalog copied every row through the checkpoint's codec. In [MoveCost.java](experiments/MoveCost.java), with 668,000 devices, 57% of the time went to that copy, 29% to renumbering and 14% to preparing.
The new engine now takes the array of rows over, and only the devices' parts are written and read. The two builds took turns twice, with four moves of each kind in a run. Preparing takes 100 to 200 ms more on one thread, and 30 to 80 on four.

| The move, in ms | Before | After |
|---|---|---|
| One thread, the first time | 912, 964 | 799, 799 |
| One thread, later | 672 to 1,081 | 410 to 509 |
| Four threads | 187 to 435 | 119 to 305 |

**That misses 50 ms, and an edit still makes the remaining shards move together.** What is left is a pass over each device's episodes, which no order of the work can hide: once an edit has come, no slice can judge before it has moved.
Only moving ahead of the edit would help. The ended generation would then have to take edits until every shard had left it, which changes how edits are staged and logged. I did not try that.

## Options that lost

| Option | Why |
|---|---|
| Let the new shard take entries before its first checkpoint is on disk | Its state would rest on the old shard's log, which a rebuild, a move or an override may take away. It would save about 0.1 s |
| Skip the check of the checkpoint that has just been written | It is written through the page cache instead, so the check reads no disk |
| Halve slowly whenever a shard has four slices | A new fleet's shards would halve late, when their slices are large |
| One split for devices at a time in the whole cluster, as before | `platform` took 30 to 39 s for each of its 24, so they met every fault |
| Have standbys move to a new generation after the owners | By an estimate it spares an owner 0.25 s at most, and a standby that is behind slows its owner |

## What the thread that applies still waits for

It waits for the write of the last segment before it cuts another, and for a catalog version that its node lacks. If the heap is short, it also waits for another copy to end before it halves a slice or moves.
A backup's lease cannot deadlock with a split. Each lease is taken before the shard's monitor, and no holder asks for a second. A split now takes its own on the sequel's thread.
