# The figures of release 0.1.0

Subject: Measurements. Status: a record of runs.

The page of figures that the release had, kept as the base for comparisons. Its commands are those of that release.

Every target, and what was measured against it. [Benchmarks](../docs/internals/benchmarks.md) explains the commands and their keys, and
[Testing](../docs/internals/testing.md) the workloads. Cluster figures are with three replicas, fsync and default settings, and count the CPU of
all nodes. `bench` checks every alert, and a run that breaks a promise gives no figure.

| Hardware | Is |
|---|---|
| Quiet | A 32-core AMD EPYC virtual machine with 125 GiB, running only the benchmarks. The nodes and the load share it, on loopback |
| Busy | The same kind, with other work keeping its load between 25 and 185. CPU time and latency are inflated |
| Separate | One virtual machine for each node, of the size stated. Their speeds differed by 2 to 4 times |

Three runs are given as median (lowest to highest). Anything else is a single run unless it says otherwise. Figures are of commit cd7dcc6 unless
another is named. The release differs from it by one fix, to edits that meet a late visit.

## Targets

| What | Best peer | Target | Measured | |
|---|---|---|---|---|
| [Positions per CPU-second](#positions-per-cpu-second), `day` files | Flink + Kafka: 83,500; 100,000 † | 5 times | 509,000: 6.1 times; 5.1 † | Met |
| The same, `port` files | Flink + Kafka: 3,384; 6,000 † | 20 times | 100,000: 30 times; 17 † | Met in the same runs |
| [Engine alone](#the-engine-alone), `day` and `port` files | S2ShapeIndex: 301,000 and 37,400 | 10 times | 1,990,000 and 333,000: 6.6 and 8.9 times | Missed |
| [Machines](#full-scale) for `all` at scale 1 | | Three of 4 cores and 16 GiB | Six. Three passed one run and collapsed in another. They carry `day`, also with one down | Missed |
| [Latency](#latency) at 800,000/s, no gap awaited | | p99 250 ms | 168 ms at scale 1 | Met |
| The same, over all alerts | | p99 5 s | 2.6 s with a tenth of the fleet | Met |
| [A node dies, freezes or is cut off](#a-node-fails) | Bare Kafka: 2.2 to 6.1 s † | Slowest alert 3 s | 1.8, 2.2 and 2.1 s | Met |
| [`redraw`](#redraw): reporting devices, silent ones, others' p99 | | 10 s, 20 s, 1 s | 13.2 s (p99 7.5 s), 10.5 s, 331 ms at scale 0.02; [worse in `all`](#full-scale) | Missed |
| [`storm`](#storm): drained, others' p99 | | 60 s, 1 s | [In `all`](#full-scale): 121 s and 3.5 s on three machines; 61 s and 1.4 s on six | Missed |
| [Wrong visits](#accuracy) per 10,000 | Point-in-polygon: 595 | 2 | 0.77 to 1.45; 0.77 in `all` at scale 1 | Met |
| Brief passes and dock stops found | | 95% and 99% | At least 99.8% and 99.9% | Met |
| [Memory per zone](#zones) | JTS: 1,260 B † | 300 B | 211 B | Met |
| Loading 20M zones | | 5 minutes | 178 to 200 s on 4-core machines | Met |
| Restarting a node that holds them | | 30 s to serving | 20 s in `day`, 25 s in `all`; 49 and 69 s until it has caught up | Met |
| [Archive](#history-and-sinks) per position and replica | | 8 B | 5.7 to 7.1 B | Met |
| [Rate per node](#many-nodes) at 100 and 1,000 nodes, against 6 | | 80% and 70% | 52% at 100 nodes, and 50% by owner; 1,000 not measured | Missed |
| [NDJSON batches](#ways-in) | | Half of binary | 77% | Met |
| One position a request, per CPU-second | Tile38, pipelined: 36,000 † | 40,000 | 53,000 pipelined; 28,000 if not | Met if pipelined |

† From earlier trials, in another run. The peers do less: no hysteresis, linger, reordering, edits, archive or fsync.

## Positions per CPU-second

`waypost bench --files DIR --rate N --warm-up 30s --duration 20s` against `KERNEL=jts-simple comparisons/run flink-kafka DIR 2 2`, on the files of
[comparisons/](../comparisons/README.md) with seed 730291 and 10 GB heaps. `port` adds `--reader-per-shard`. Quiet, in turns with the tag `baseline`, and with the peers running beside both.
[Every run](baseline.md) is in the journal.

| Files | System | Rate | Per CPU-second | p99, ms |
|---|---|---|---|---|
| `day` | Waypost, at the highest rate that each run held | 4M to 5M/s | **508,659** (457,722 to 542,667) | 194 to 647 |
| | The same at one rate | 4M/s | 542,667 (508,659 to 554,251) | 189 to 207 |
| | The same, sustained in one run of three | 5M/s | 455,763 (438,138 to 457,722) | 647 to 1,159 |
| | `baseline` | 2M/s | 193,773 (177,077 to 200,467) | 124 to 257 |
| | Flink + Kafka, six runs | | 83,477 (63,816 to 98,756) | |
| `port` | Waypost | 700,000/s | **100,165** (89,776 to 103,773) | 164 to 225 |
| | `baseline` | 200,000/s | 29,145 (28,975 to 29,518) | 246 to 285 |
| | Flink + Kafka | | 3,384 (3,160 to 4,077) | |

These rates are high enough for [followers to rest](../docs/internals/replication.md), which is most of the gain on `baseline`. At 1M/s, `day` gave 317,512, and 222,844 with `--rest never`.
They do not rest on a quiet shard, nor in a calm `day` at scale 1, where a failover would take too long: that gives [209,000](#full-scale). Each lap of the files leaves its devices behind, so checkpoints
grow, and a longer run would score lower.

### The engine alone

`waypost bench --files DIR --engine` against `comparisons/run kernel DIR s2`, one thread each, with
`WAYPOST_JAVA_OPTS='-Xms12g -Xmx12g -XX:+UseTransparentHugePages'`, in the same runs as above. `baseline`'s benchmark has a shorter warm-up, which costs it some.

| Files | Waypost, per CPU-second | `baseline` | S2 | Ratio to S2 |
|---|---|---|---|---|
| `day` | 1,992,000 (1,961,000 to 2,137,000) | 1,773,000 (1,675,000 to 1,961,000) | 301,000 (240,000 to 302,000) | 6.6 |
| `port` | 333,000 (263,000 to 339,000) | 156,000 (152,000 to 179,000) | 37,400 (31,900 to 40,400) | 8.9 |

**Why it misses.** Both profiles are flat, and mostly waits for memory ([`day`](ordinary-positions.md), [`port`](edge-patches.md)). S2 keeps no order, filter or margin.
On `day`, the 7% of positions that are held as possible glitches take 16% of the time.

### Against overlap

`waypost bench port --overlap --duration 200s --port-zones N`, quiet, medians of three runs near commit a3a3aa5. The cost follows the alerts, that is the edges crossed.

| Zones in the port | 500 | 5,000 | 50,000 |
|---|---|---|---|
| Open pairs a truck | 22 | 196 | 2,019 |
| Alerts a position | 0.93 | 8.3 | 84 |
| ns a position | 1,119 | 3,357 | 41,149 |
| ns an alert | 1,208 | 406 | 490 |
| Bytes a pair, in the heap and in a checkpoint | 84, 6.4 | 20, 2.6 | 12, 2.0 |

## Latency

From the moment that the deciding position was due to be sent until its alert is read.

`waypost bench day --scale 0.1 --rate 800000`, with seeds 730301 and 730304, for 35 s after 35 s. Quiet, beside one other cluster, two runs:

| p50 | p99, no gap awaited | Worst 10 s | Slowest | Awaited a gap | p99 over all | Per CPU-second |
|---|---|---|---|---|---|---|
| 75 and 70 ms | 128 and 125 ms | 129 and 131 ms | 157 and 180 ms | 4.4% | 2.6 s | 340,000 and 362,000 |

A slow disk and distance, on the `day` files at 800,000/s ([tools](experiments/slow); busy, near commit d24c48c): p99 was 177 ms as it is, 285 ms with 5 ms more for each sync, and 160 ms with 2 ms between nodes.

A cold JVM is slow for its first 20 s or so, and under full load it delays alerts by several seconds. At low rates most of the CPU is the [fixed cost of log entries](entry-cost.md), 1.5 to 2 cores for three nodes.

## Full scale

Separate machines of 4 cores and 16 GiB, with the load on another. Promise 5 is tested outside the seconds named, and promise 6 is not.

`waypost bench W --scale 1 --seed 45 --url URLS --no-zones --warm-up 60s --duration 100s --disturbed-between 75s,90s`

In `all`, a node is killed at 75 s and started at 90 s. `day` ran for 220 s, with a node down from 120 to 180 s and the first 10 s of that left out.

| | `day`, 3 nodes | `all`, 3 nodes | `all`, 6 nodes |
|---|---|---|---|
| Promises 1 to 5 | Held | Held in one run of two | Held, as in one earlier run |
| Per CPU-second | 209,152 | 257,168 | 182,129 |
| Live alerts' p99, outside the failover and with it | 168 and 216 ms | 3.5 and 4.3 s | 1.4 and 1.6 s |
| Slowest alert | 1.8 s | | |
| Storm drained | | 121 s | 61 s; earlier 53 s |
| Redraw: reporting devices at p99 and at most | | 12.4 and 33 s | 10.0 and 26 s |
| Redraw: silent devices | | 131 s | 72 s |
| Wrong visits per 10,000 | 0.71 | 0.77 | 0.77 |

![p99 latency each second in day on three nodes, with one down](images/latency-day-node-down.svg)
![p99 latency each second in all, on three nodes](images/latency-all-3-nodes.svg)
![p99 latency each second in all, on six nodes](images/latency-all-6-nodes.svg)

**Why it misses.** A redrawn device costs 3 µs, ten times an ordinary position, and 2M come within 5 s, just as the node dies. Silent devices are not presumed while their operator's backlog is being held up.
In the second run on three nodes the fastest machine was the one killed. A survivor made a full collection, no shard had an owner for 15 s, and the rate stayed under 30,000/s for 70 s, until a sender gave up.
The profile was then 42% network and 9% engine ([details](full-scale.md)). Four and five machines were not tried.

| Also at scale 1 | Result |
|---|---|
| `day` for 400 s with `--edits 1000`, retention by size at work and a node killed (commit a46c03c) | p99 210 ms, and 140 to 170 ms in every healthy 10 s. The slowest alert took 2.3 s |
| One node of 1 core and 4 GiB, with all 20M zones and a fiftieth of the fleet | 16,111 positions/s, p99 152 ms. It restarts in 32 s |
| `day` with ZGC in place of G1 | Fell to about 10,000 positions/s for 80 s |

## Disasters

The plots are of `waypost bench W --scale 0.02 --seed 660417 --timeline FILE.svg`: 16,000 positions/s, busy, from a cold start. Latencies are of alerts that awaited no gap.

### A node fails

`day` with `--fault KIND`, which lasts 15 s.

| Fault | Slowest alert at 800,000/s, [as above](#latency) | Its p99 in the worst 10 s | Slowest alert in the plot |
|---|---|---|---|
| `kill` | 1.7 and 1.8 s | 1.2 and 1.3 s | 2.1 s |
| `pause` | 1.8 and 2.2 s | 1.5 s in both | 1.2 s |
| `cut` | 2.1 s | 2.0 s | 2.1 s |

![p99 latency each second while a node is killed and restarted](images/latency-kill.svg)
![p99 latency each second while a node is frozen and woken](images/latency-pause.svg)
![p99 latency each second while a node is cut off and rejoins](images/latency-cut.svg)

These senders use the binary protocol. For others, a hung node [stops the waits](../docs/internals/replication.md) for missing positions for up to 18 s.

### Redraw

Reporting devices took 7.5 s at p99 and 13.2 s at most, and silent ones 10.5 s. Other alerts had a p99 of 331 ms. The 0.3% that take over 10 s have lost a position,
and so wait for it and then for their next.

![p99 latency each second through a redraw](images/latency-redraw.svg)

### Storm

The backlogs were acknowledged in 11.2 s, with a node killed 5 s in. Other devices' alerts had a p99 of 134 ms, and took 1.6 s at most.
The backlogs' last alert came after 92 s, because a backlog that has lost a position [waits 60 s](../docs/concepts/order.md) for it.

![p99 latency each second through a storm](images/latency-storm.svg)

## Accuracy

`waypost bench W --engine --scale X --seed 660418`: 15 minutes of driving, scored against the noise-free paths. No rule was tuned on this seed.

| | `day` | `port` | `redraw` | `storm` |
|---|---|---|---|---|
| Scale | 0.01 | 0.02 | 0.005 | 0.005 |
| Clear visits | 69,483 | 366,643 | 29,755 | 39,191 |
| **Wrong per 10,000** | **1.01** | **1.45** | **1.01** | **0.77** |
| Brief passes found | 99.82% | 99.90% | 99.89% | 99.90% |
| Dock stops found | 99.97% | 99.98% | 100% | 100% |
| Alerts that the filter held for a later position | 31% | 21% | 28% | 31% |
| True crossing to the position that decides an enter: p50, p99 | 4.2, 45 s | 3.6, 41 s | 4.1, 45 s | 4.2, 45 s |
| The same for an exit | 8.8, 27 s | 9.4, 90 s | 8.8, 27 s | 8.8, 27 s |

Devices report every 5 s. Add the [latency](#latency) for the time from crossing to alert. Plain point-in-polygon (`--strict`) gave 595 wrong per 10,000 on `day` with another seed, at an earlier commit.
In one trial of single HTTP requests that fell 160 s behind, the figure was 3.4.

### By receiver

Runs with a wrong count of visits, out of 300 for each situation. A dash is a situation that the test leaves out for that receiver.
`mvn -q -Dquick -pl engine -am test -Dtest=JitterTest -Djitter.runs=300 -Djitter.seed=90419`, near commit ab49a4f, as are the buses below.

| Drift | Reports every | Claimed accuracy | Parked on the edge | Parked inside | Parked outside | At a small dock | Driving or creeping | Parks just outside, returns |
|---|---|---|---|---|---|---|---|---|
| 3 m | 1 s to 1 h | None | 0 | 0 | 0 | 0 | 0 | 0 |
| 8 m | 5 s | 12 m | 0 | 0 | 0 | 0 | 0 | - |
| 8 m | 5 s | 3 m, or none | 1 | 0 | 0 | 0 | 0 | - |
| 8 m | 1 s | None | 0 | 0 | 0 | 1 | 0 | - |
| 10 m | 30 s | None | 2 | 2 | 2 | 6 | 0 | - |
| 20 m | 5 s | 30 m | 0 | 0 | 0 | 0 | 0 | - |
| 20 m | 60 s | 30 m | 4 | 4 | 1 | 3 | 0 | - |
| 20 m | 1 s | None | 3 | 0 | 0 | 15 | 0 | - |
| 20 m | 5 s | None | 5 | 0 | 0 | 13 | 0 | - |
| 20 m | 60 s | None | 54 | 7 | 2 | 48 | 2 | - |
| 20 m | 1 h | None | 80 | 0 | 0 | 28 | 0 | - |

A poor receiver that reports seldom and claims no accuracy is the weak case: its first steps [look like a good one's real moves](jitter.md#what-is-still-weak).

### Real buses

`WarsawStopsTest` in `e2e` judges 647,149 public positions of Warsaw's city buses against 40 m circles round 7,057 stops. Of the 1,435 flaps under strict rules, the default rules leave 10.
They keep 111,787 of the 112,210 visits that go 15 m deep, or 99.6%. The data, which is not in this repository, is Miasto Stołeczne Warszawa's open data
of 19 February 2024, with repeats merged and a few mistimed positions dropped.

## Zones

`waypost bench day --catalog --scale 1 --slice 0/8`: 20M zones, busy, three runs. A zone takes 211 B. Parsing takes 211 to 231 CPU-seconds, storing 23 to 28 s, and
reopening 9 to 12 s with the files in the page cache. A zone of 100,000 vertices is saved in 17 to 22 ms, and a look-up near it takes about 1 µs.

## Many nodes

Separate machines of 1 core and 4 GiB, whose traffic goes through tunnels that use that core, at 8057fa2 with the change of c851bcd. For `N` nodes, each of five
8-core machines ran its slice of this, after a warm-up run. One machine was enough for six nodes.

`waypost bench day --scale X --slice I/5 --gateways N/5 --reader-per-shard --rate A,B,C --warm-up 10s --duration 20s --no-zones --url URLS --start TIME`

The scale is 0.002 for each node, with one sender a node. A figure is the highest stage at which the cluster kept up and every slice's alerts had p99 under 1 s, gap waits apart. Every alert was checked.

| Nodes | Senders | Positions/s a node | In all | p99, worst slice | Against the median of 6 |
|---|---|---|---|---|---|
| 6 | Any devices | 90,000, 135,000 and 135,000, on three sets of machines | 0.5 to 0.8M | 228 to 485 ms | |
| 100 | Any devices | 70,000 | 7.0M | 943 ms | 52% |
| 6 | `--by-owner` | 140,000, 160,000 and 160,000 | 0.8 to 1.0M | 243 to 411 ms | |
| 100 | `--by-owner` | 80,000 | 8.0M | 523 ms | 50% |

The target of 80% is missed. 1,000 nodes were not measured, because no more machines could be had.

| Other runs | Result |
|---|---|
| 100, by owner, at 100,000 | Kept up in both runs. The median slice had p99 of 285 and 511 ms, and the worst 2.5 and 1.0 s. In the earlier run the worst slice also had about 2 s at 60,000 and 80,000 |
| 100, any devices, after only two minutes of warm-up | p99 of 21 s at 50,000, which breaks promise 5. The run in the table came seven minutes later |
| 100, any devices, acknowledgements | p99 1.2 to 1.4 s from 45,000 to 70,000, since a send waits for the slowest of 200 shards. So `bench` itself calls only 30,000 sustained |
| 6, a fourth set of machines | Kept up at 100,000 with any devices. It did not drain after 150,000, so it has no figure |
| 72, by owner, at e22dd0b | 100,000, the highest tried, with p99 of 719 ms; 1.9 s in the stage before |
| 100 at 30,000, `bench redraw --disturbed-between 45s,65s`, with a rack of 10 killed at 45 s | Promises 1 to 4 held on 9.5M alerts. Promise 5 broke: p99 was 10 to 19 s outside those 20 s. 400,000 devices were redrawn at 30 s, the reporting ones with p99 of 12.5 s. 2.2 to 3.4 wrong visits per 10,000, against 0.7 to 1.0 in calm runs |

**Why it misses.** At the limit the median node is 50 to 60% busy, and the slowest few, which are up to twice as slow, are at 100%. Calls a second on each node
hardly grow from 6 nodes to 100 ([details](many-nodes.md)).

Under load, growing from 3 nodes to 24 took about 60 s and shrinking to 6 about 50 s, with the same alerts as a calm run (before 6e20c4b).

## Ways in

On the `day` files at 1M/s, quiet, `--via ndjson` gave 243,112 per CPU-second and binary 317,512. Single requests, with `bench day --scale 0.05 --rate 200000 --via pipelined --connections 1500`, gave 53,467, with a p99 of 214 ms.

The rest are busy, and of earlier commits. The journal has [each interface on small and large inputs](ways-in.md).

| Way | Command | Result |
|---|---|---|
| One position a request, not pipelined | wrk, 27,000 connections ([scripts](experiments/http-gate)); alerts not checked | 28,000 per CPU-second, at 148,000/s |
| 50,100 connections, each posting every 5 s | The same | 1.1 cores; p99 175 to 628 ms, by node |
| MQTT at QoS 1, one client | | 31,000/s with MQTT 5; 460/s with 3.1.1 and its window of 20 |
| Files | `replay` of 1M zones and 10M positions | 23.7 s |
| Zones | `zones import` of GeoJSON | 65,000/s |

**Why single requests miss without pipelining.** The target allows 25 µs a request, and the kernel takes half of that on this machine.

## History and sinks

All busy. The archive's size is from [ArchiveLayouts](experiments/ArchiveLayouts.java) at commit 3a6619b, and the rest from
`mvn verify -pl e2e -am -Dtest=None -Dit.test=HistoryBenchmark`, on three nodes that hold 7.2M visits.

| What | Result |
|---|---|
| An archived position | 5.7 B on the `day` files; 7.1 B on the simulator's `day`, with the short tracks of resting followers |
| A month of one zone's visits | 66 to 75 ms; 434 ms on a cold JVM |
| Webhook, batches of 1,000 | 2,460,000 alerts/s |
| Kafka sink; Kafka source | 789,000 alerts/s; 364,000 records/s |
| Webhook, one alert a request | 69,000 alerts/s. To a receiver that takes 50 ms, 1,900, or 27,000 with `--concurrency 512` |

Under the workloads themselves ([SinkBenchmark](../docs/internals/benchmarks.md), commit 38b33be), both receivers ended with exactly the log's ids:

| Workload | Alerts | Worst lag: batched webhook, Kafka |
|---|---|---|
| `port`, with `--scale 0.1 --rate 808000` | 20,000 a second | 0.67 s, 0.19 s |
| `redraw`, with `--scale 0.25 --rate 500000` | 485,000 in 2 s | 0.51 s, 1.01 s |
