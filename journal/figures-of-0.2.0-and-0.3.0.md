# The figures of 0.2.0 and 0.3.0

Subject: Measurements. Status: a record of runs.

This was the manual's page on performance until release 0.4.0.

A figure is of release 0.2.0 unless it is said to be of 0.3.0, which only fixes bugs. [The journal](cost-of-the-fixes.md) has what those fixes cost.

[Benchmarks](../docs/internals/benchmarks.md) explains the commands, and [Testing](../docs/internals/testing.md) the workloads. Cluster figures are with three replicas, fsync and
default settings, and count the CPU of all nodes. `bench` checks every alert, and a run that breaks a promise gives no figure.

"Separate machines" are virtual ones of 4 cores and 16 GiB, with the load on another. Their speed varied up to twofold. A figure marked † was taken
on a build shortly before its release. The journal has every run, and the [figures of 0.1.0](figures-of-0.1.0.md).

## Targets

| What | Target | Measured | |
|---|---|---|---|
| [Positions per CPU-second](#positions-per-cpu-second) at scale 1 | 3 times 0.1.0 | 0.3.0 †: 235,000, an estimated 1.3 times | Missed |
| p99 from position to alert, at scale 1 | 250 ms | 0.3.0 †: 126 to 128 ms | Met |
| [`all` at scale 1](#a-storm-a-redraw-and-a-crash-at-once) on three machines | Five runs of five | Three of three | Not yet shown |
| Its storm: drained; other devices' p99 | 60 s; 1 s | 129 to 150 s; 1.7 to 3.5 s | Missed |
| Its redraw: reporting devices at p99; silent ones | 10 s; 20 s | 10 to 14 s; 77 to 162 s | Missed |
| A node's memory at scale 1 | 6 GB | 9.3 to 9.5 GB | Missed |
| [Goodput under overload](#overload) | 90% of the peak | 96% by HTTP; 52% by binary | Met by HTTP |
| A second operator's p99, under overload or [beside an abuse](#beside-an-abuse) | 1 s | 0.2 to 2.5 s; 9 s beside five at once | Missed |
| [Slowest alert when a node fails](#when-a-node-fails), at scale 1 | 3 s | 4.2 to 10.8 s | Missed |
| Cold nodes carry the full load | 10 s | 20 to 60 s | Missed |
| [Engine alone](#zones-and-history), against S2 | 10 times | 8.8 and 6.1 times | Missed |

[Accuracy](../docs/concepts/accuracy.md) has the rates of wrong visits, and their targets.

These have been measured only on 0.1.0: the comparison with Flink and Kafka (6 times on `day` and 30 on `port`), clusters of 100 nodes (half the rate a node of 6), each way in, and the rates of sinks.

## Positions per CPU-second

`waypost bench day --scale 1 --seed 88201 --warm-up 60s --duration 90s` plays 4M devices among 20M zones, at 800,000 positions a second. The table is of seeds 99301 to 99303,
with the two releases in turns on a quiet machine of 32 cores. The build of 0.3.0 lacked about 35 later fixes. Latency runs from when the deciding position was due to be sent until its alert is read,
for alerts that awaited no gap.

| | 0.3.0 † | 0.2.0 |
|---|---|---|
| **Per CPU-second** | **239,464, 225,187 and 234,821** | 244,191, 251,869 and 258,697 |
| p99 | 126 to 128 ms | 124 to 132 ms |
| p99 with the alerts that awaited a gap | 2.7, 3.0 and 1.6 s | 1.4 s |
| Wrong visits per 10,000 | 0.02, 0.05 and 0.03 | 0.06, 0.09 and 0.06 |

By the medians, 0.3.0 takes 7% fewer positions per CPU-second. It has not run in turns with 0.1.0. With seeds 88201 to 88203, 0.2.0 took 1.4 times as many as 0.1.0, and loaded the 20M zones in 104 to 107 s †.

The estimated limit of the hardware is 0.5 to 0.7 µs a position. In 0.2.0 the engine takes 30% of the CPU, replication 16%, and clients' connections, the collector and the compiler 8% each.
[The journal](main-number.md) has the profile.

## When a node fails

This is `day` at scale 0.25, or 201,000 positions a second, measured for 45 s after 45 s of warm-up. One of three nodes on a quiet machine of 32 cores is killed 15 s into the measurement, and started 15 s later.

| Seeds 99401 and 99403 | 0.3.0 † | 0.2.0 |
|---|---|---|
| **Slowest alert that awaited no gap** | **1.9 and 2.1 s** | 1.8 and 2.2 s |
| p99 of those alerts | 1.6 and 1.9 s | 0.8 and 1.3 s |
| Slowest alert that awaited a gap | 5.5 and 5.9 s | 5.6 and 5.9 s |
| Promises 1 to 4 | Held | Held |

The two releases ran on different machines of one kind, not in turns. Three other runs of 0.3.0 were stopped by a time limit before their alerts had been checked. [The journal](cost-of-the-fixes.md#a-failover) has them, and the command.

With 0.2.0 † and `day` at scale 1 on separate machines, the slowest alert took 4.2 s when a node was killed, 5.9 s when one was cut off, and 10.8 s when one was frozen while another was still cold.
Cold nodes need 20 to 60 s to carry that load.

## A storm, a redraw and a crash at once

`waypost bench all --scale 1 --url URLS --warm-up 120s --duration 100s --disturbed-between 135s,150s`, on three separate machines. One is killed 5 s into the storm, and started 15 s later.

| Seed | 7386 | 7387 | 7388 |
|---|---|---|---|
| Promises 1 to 5 | Held | Held | Held |
| Per CPU-second | 207,052 | 187,672 | 189,820 |
| Live alerts' p99, outside the failover and with it | 1.7 and 2.2 s | 3.5 and 7.2 s | 3.5 and 4.7 s |
| Storm drained | 129 s | 150 s | 138 s |
| Redraw: reporting devices at p99 and at most | 10.3 and 22.5 s | 14.3 and 28.4 s | 13.8 and 22.9 s |
| Redraw: silent devices | 140 s | 77 s | 162 s |
| Wrong visits per 10,000 | 0.49 | 0.44 | 0.53 |
| Loading 20M zones | 211 s | 170 s | 198 s |

The two survivors are saturated throughout the storm, and silent devices are not presumed while their operator's backlog is held up. Of three runs on a slightly earlier
build and busier hosts, two broke promise 5, with p99 of 5.5 and 7.8 s.

## Overload

`waypost bench day --scale 0.5 --overload 1.5,3,10` finds a cluster's capacity, and then offers multiples of it. These are the last runs of each kind †.

| Nodes | Way in | Peak, positions/s | Goodput at 1.5, 3 and 10 times | A small second operator's p99 | Elections |
|---|---|---|---|---|---|
| 4 cores | Binary | 1,418,000 | 78%, 81%, 52% | 1.2 s | 3 |
| 4 cores | HTTP | 1,312,000 | 96%, 98%, 100% | 1.5 s | 0 |
| 1 core, 2 GB | Binary | 228,000 | 76%, 95%, 100% | 1.8 s | 3 |

Two shorter binary runs on 4 cores kept 90% and 97%. On one core the peak is about half that of 0.1.0, whose second operator waited 12 to 14 s.

Several abuses at once are worse. Beside five of them and a fleet, with faults, on separate machines of 2 cores, small operators' p99 was 9.2 s.

### Beside an abuse

`AbuseIT` and `ZoneAbuseIT` run three nodes of one core and a 2 GB heap. No node died. This is the p99 of a second operator with 24 devices, in ms.

| One operator | On one busy machine | On separate machines † |
|---|---|---|
| Sends 3,000 devices into 50,000 identical zones | 1,053 | 1,263 |
| Saves those zones after the positions | 1,823 | 2,541 |
| Sends ever new device ids | 652 | 2,103 |
| Has 50,000 counters that skip by 10, or by chance | 243, 403 | 972, 484 |
| Asks for 60 exports at once | 201 | 364 |
| Has 3,000 slow feed readers | 773 | 1,796 |
| Uploads oversized or nested zones, or the same large one over and over | At most 402 | |
| Creates and deletes 2M zones | 2,417 | |
| Sends positions among 30 shapes of 100,000 vertices | 1,857 | |

## Zones and history

`waypost bench day --catalog --scale 1`, one run †. A zone takes 215 bytes. For 20M zones, parsing takes 251 CPU-seconds, storing 38 s, and reopening 1 s.
An archived position takes about 8 bytes on each replica.

The engine alone is 8.8 times as fast as S2ShapeIndex on the `day` files of [comparisons/](../comparisons/README.md), and 6.1 times on the `port` files †. In the same run 0.1.0 was
9.8 and 9.2 times as fast: the rules near an edge and the metering of work have a price.
