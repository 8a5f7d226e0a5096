# The storm on six nodes

Subject: Measurements. Status: a record of runs.

## The questions

They were written down before the machines were taken. Six nodes of 6 cores, which [Sizing](../docs/operating/sizing.md) advises for this load, need 36 cores and 140 GiB without their generators. So one machine of 32 cores cannot answer them.

1. Does [the plan of a node's memory](memory-plan.md) slow the storm, refuse any of it, or withhold a standby?
2. Where do the drain's time and the wait for its last alert go, before and after the work on backlogs, waits and windows?
3. Do the two runs that broke 0.6.0 now end well? One has three times the devices that the heap is sized for. The other has a slow disk beside a wiped node.

## Method

Six virtual machines of 6 cores and 24 GiB stand in three racks 2 ms apart, with 12 shards and default settings. Three more are generators.
The storm and the redraw come at second 100. A node is killed at 105, and started at 120.

```console
waypost bench all --scale 1 --seed SEED --slice I/3 --gateways 22 --no-zones --reader-per-shard --patience 900 --start TIME
```

## Release 0.6.0

A model that tested 0.6.0 made this run, with build bf5f523c and seed 6701. Its machines took 2.0 to 3.2 s for a Python loop of 20M additions. Promises 1 to 5 held over 30.8M alerts, with 0.5 wrong visits in 10,000.

**The storm drained in 45.6 s, and the limit is 10 s**, since it is offered over that time. The hardware needs less.
Its 108M positions at 650 ns each are 2.3 s on the 30 cores that survive, or 7 s on cores a third as fast. Each survivor writes 2.2 GB, which takes these disks 5 s. The links' capacity was not measured.
The drain and the live load cost 1,080 core-seconds, which is 30 s on all 36 cores. So perfect balance would gain only a third.

| Phase | Half | 90% and last | Why the last was last |
|---|---|---|---|
| A cold node saves in under 250 ms | 9 s | 9 s | All compile alike |
| The dead node's two shards have owners | 1.0 s | 1.2 s | The election's time-out |
| The redraw reaches a slice's reporting devices | 19.2 s | 19.5 s | Not traced. 99% of the devices took 9.3 s |
| It reaches the silent ones | 25.2 s | 25.6 s | 10 s are their grace |
| A node has judged its part of the storm | 42 s | 46 s | It inherited a third shard, and its host stole 9% of its cores |
| The returned node owns its shards, from its start | 31 s | 36 s | It catches up one shard at a time, in cold code. A replaced checkpoint cost 12 s |
| A slice has the storm's last alert | 110 s | 111 s | A backlog that lost a position waits 60 s after the drain |

The latencies are those of live alerts, as medians over the slices' seconds. The other columns are percentages of a node's cores.

| Seconds | Typical | p99 | Slowest | Computing | Kernel and network | Waiting for the disk | Stolen | Idle |
|---|---|---|---|---|---|---|---|---|
| 0 to 10 | 247 ms | 911 ms | 2.4 s | 42 to 53 | 15 to 21 | 0 | 0 to 1 | 25 to 39 |
| 10 to 100 | 126 ms | 218 ms | 0.5 s | 12 to 15 | 6 to 9 | 0 to 1 | 2 to 15 | 60 to 78 |
| 100 to 146 | 163 ms | 370 ms | 4.6 s | 57 to 64 | 14 to 20 | 1 | 1 to 9 | 11 to 26 |
| From 146 | 121 ms | 210 ms | 5.2 s, and one of 52 s | 13 to 28 | 6 to 10 | 1 | 0 to 10 | 56 to 79 |

In the drain the engine took 46% of the CPU, the zone index 10%, history and checkpoints 10%, sockets 9%, and Raft, the compiler and the collector 6% each.
So judging bounds it. Nodes with two shards idle for a quarter of the time, because every sender holds devices of all shards and goes at the pace of the nodes with three.

## With the memory plan, before the work on speed

The build is 5a127728, with seed 7802, on machines whose loop took 1.3 to 3.3 s. Promises 1 to 4 held over 31.2M alerts, with 0.3 to 0.5 wrong visits in 10,000.
Nothing was refused, and no standby was given up for memory. **The storm drained in 34 s, and its last alert came after 101 s.** These machines were faster than those above, so that shows no gain.
The redraw reached reporting devices in 9.9 s at p99, and the last silent one in 28 s. The returned node owned its shards 25 and 33 s after its start.

| Seconds | Typical | p99 | Slowest | Cores of 36: computing | Kernel and network | Waiting for the disk | Stolen | Idle |
|---|---|---|---|---|---|---|---|---|
| 0 to 10 | 179 ms | 583 ms | 1.3 s | 14 | 3 | 0.1 | 1.2 | 18 |
| 10 to 100 | 142 ms | 281 ms | 0.6 s | 5 | 2 | 0.2 | 0.7 | 28 |
| 100 to 134 | 174 ms | 399 ms | 5.2 s | 20 | 6 | 0.2 | 1.2 | 8 |
| From 134 | 137 ms | 279 ms | 5.2 s | 5 | 2 | 0.2 | 0.6 | 28 |

## After the work on speed

The build is 77cadc3f, with seed 7822, on machines whose loop took 1.4 to 2.7 s. Promises 1 to 4 held over 31.7M alerts, with 0.30 to 0.36 wrong visits in 10,000.
**The storm drained in 28 s, against 34 s before, a target of 20 and a limit of 10.** Each is one run, on other machines than the last.

| Phase | Half | 90% and last | Why the last was last |
|---|---|---|---|
| The dead node's two shards have owners | Under 2 s | Under 2 s | The election's time-out |
| The redraw reaches a slice's reporting devices | 18.3 s | 18.6 s | Not traced. 99% of the devices took 7.8 s |
| It reaches the silent ones | 22.7 s | 28.3 s | Not traced. 99% of the devices took 14.2 s |
| A slice's storm has drained | 27.6 s | 27.9 s | One of the two nodes with three shards |
| A slice has the last alert of the backlogs that came whole | 27.9 s | 29.9 s | The drain |
| The returned node owns its shards, from its start | 16 s | 17 s | It served after 6 s, and then got six checkpoints |
| A slice has the storm's last alert | 91 s | 91 s | A backlog that lost a position waits 60 s after the drain |

| Seconds | Typical | p99 | Slowest | Cores of 36: computing | Kernel and network | Waiting for the disk | Stolen | Idle |
|---|---|---|---|---|---|---|---|---|
| 0 to 10 | 152 ms | 326 ms | 0.8 s | 13 | 2 | 0.1 | 0.1 | 20 |
| 10 to 100 | 117 ms | 217 ms | 0.4 s | 5 | 2 | 0.1 | 0.1 | 30 |
| 100 to 130 | 146 ms | 351 ms | 1.8 s | 21 | 6 | 0.2 | 0.4 | 8 |
| From 130 | 117 ms | 228 ms | 0.8 s | 5 | 2 | 0.2 | 0.2 | 30 |

**The cost of the work stands in the way.** From 104 to 120 s a survivor had only 0.3 to 1.2 of its 6 cores idle, and the idle cores above include the dead node's. The engine took 42% of the CPU, the compiler 11%, the collector 7% and history 6%.
So better balance could gain a tenth, and 20 s need a position to cost a quarter less.

## The runs that broke 0.6.0

Both have heaps of 5.7 GB, which is the manual's figure for one fleet, and the storm at second 40.

### Three fleets

That is 13M devices, 2.5M positions a second and three storms, with a node killed at 45 s. With 0.6.0 three nodes ran out of heap, after 253 full collections in all.

| | 5a127728 | 7f075d51 | 77cadc3f |
|---|---|---|---|
| I ended it after | 500 s | 560 s | 800 s |
| Nodes that died | One, at 277 s, in a split | None | None |
| Full collections | 82 in 390 s | 6 in 290 s | 21 |
| Live heap of the fullest node while shards split | 5.4 to 5.8 GB | 4.4 to 5.1 GB | 4.3 to 4.6 GB |
| The dead node's two shards had no owner for | 3 and 11 s | 12 and 19 s | 12 and 27 s |

The first run's heap dump showed what the budget had missed in 0.6.0 too: [former owners kept their engines](bugs/former-owners-keep-their-engines.md).

**The cluster no longer dies, but it does not recover, and no run's alerts could be checked.**

- From about 110 s, 55 to 65M held positions filled the budget, and the largest operator was refused. The gateways were stuck behind it, and their delay lengthened the very waits whose end would free the memory. So the nodes stood idle until 330 or 380 s, and the backlog then came in spurts, as late positions.
- In the last run nothing was held from 700 s on. The budget was still 105% full, and that operator was still refused, with backlog to send. I take that for what devices remember of an outage, which lasts for a day. The heaps were 70 to 75% live.
- The dead node's shards each had two sound replicas. The elected ones took that long to load and catch up on full cores.

### A slow disk beside a wiped node

One disk is held to 20 MiB/s from 33 to 153 s. A node of another rack is wiped at 45 s, and a third shares its cores with 24 busy loops from 110 to 170. The build is 45ba40d1, with seed 7816.

| | 0.6.0 | 45ba40d1 |
|---|---|---|
| A sound node gives a shard up | 12 times in 38 s, in a like run | Never |
| The storm has drained | 165 s | 97 s |
| Slowest live alert | 120 s | 94 s |
| Healthy by itself at | 196 s | 178 s |
| Wrong visits in 10,000, with promises 1 to 4 held | 0.4 to 0.7 | 0.3 to 0.4 |

No node died, and no collection was full. Two shards had no owner for up to 16 s at a time, and each had one replica on the wiped node and one on the slow disk. No other lacked one for over a second or two.
The wiped node's move of the catalog still fails after Ratis's 10 s, while it fetches the zones. Its shards are then copied to its rack's other node and back. [Moves to it also flapped](bugs/moves-are-ordered-and-called-off.md).
