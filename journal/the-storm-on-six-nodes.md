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
