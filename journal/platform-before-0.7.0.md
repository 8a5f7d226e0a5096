# The platform before 0.7.0

Subject: Measurements. Status: a record of runs.

## The questions

They were written down before the machines were taken. The target names twelve nodes of 8 cores and 32 GiB, and [twelve generators](platform-for-twenty-minutes.md#why-generators-were-lost) are the fewest that have carried its load. One machine of 32 cores holds about a tenth of that.

1. [The plan of a node's memory](memory-plan.md) has only run on heaps of 1 GB or less. With 0.6.0, these nodes had 9 to 10 GB live of 12.8. Does the plan refuse what they carried, withhold standbys or splits, or cost speed?
2. What holds up the slowest alerts in the cold start, in the splits and at the loss of a rack?
3. What is left of that after the work on windows, splits and starts?

## The answers

1. The plan carried the load, but at first refused a job zone after a rack's loss. Since that was fixed it has refused nothing. It still gives up some standbys, and costs no speed that these runs could show.
2. Splits no longer hold alerts up for long. The first ten seconds, slow machines and the loss of a rack do.
3. In [the last run](#run-11-after-the-work-on-speed) the p99 was under 1 s in ten slices of twelve, and in all outside the rack's loss. **Both targets are still missed:** the cold start has a p99 of seconds, and the lost rack's slowest alert took 14 s.

## Method

It is that of [the runs of twenty minutes](platform-for-twenty-minutes.md#method), with default settings, but the load lasts for 660 s, since these disks had 24 GB free. A rack is cut off for 40 s.
A profiler sampled every node throughout, by CPU every 20 ms and by the clock every 200 ms. The limit is still [4.5 cores, and 3 ms for a save](platform-at-full-size.md#the-limit).
Each run was made once, on other machines than the last, and a Python loop of 20M additions took 1.4 to 3.5 s on them. So the runs show the sum of the changes between them, and much noise.

In the tables, typical and p99 are medians over each slice's seconds, and the last six columns are cores of 96.

## Run 9: the memory plan, before the work on speed

The build is 5a127728, with seed 7801. The rack was cut off at 549 s. **The plan refused a job zone, which 0.6.0 had not,** and that ended one generator by 589 s.
So the run's accuracy is void. Promises 1 to 5 held over the 110M alerts of the other eleven slices. Their p99 from 150 s on was 0.9 to 5.0 s.

| Seconds | Typical | p99 | Seconds with a p99 over 1 s | Slowest | Computing | Kernel and network | Waiting for the disk | Stolen | Idle | Threads that wait for a core |
|---|---|---|---|---|---|---|---|---|---|---|
| 0 to 10, cold code | 1,631 ms | 3,751 ms | 86% | 13 s | 61 | 16 | 0.1 | 8 | 11 | 147 |
| 10 to 80, new devices | 263 ms | 1,111 ms | 58% | 25 s | 50 | 25 | 0.3 | 8 | 12 | 154 |
| 80 to 170 | 190 ms | 1,351 ms | 67% | 28 s | 36 | 21 | 0.5 | 11 | 27 | 83 |
| 170 to 548, splits | 161 ms | 401 ms | 19% | 25 s | 33 | 16 | 0.9 | 10 | 35 | 51 |
| 548 to 605, the rack | 187 ms | 403 ms | 18% | 23 s | 33 | 15 | 0.8 | 6 | 40 | 61 |

| Phase | Half | 90% | Last | Why the last was last |
|---|---|---|---|---|
| A node's saves take under 250 ms | 75 s | 150 s | Over 150 s | [Its host stole 3 to 4 cores, and it kept its shards](bugs/starved-node-keeps-its-shards.md) |
| The 24 shards have split | 486 s | 701 s, after the load | 708 s | They split one at a time, each after a run-up of 15 to 25 s |
| The rack's 15 shards have owners, from the cut | 1 s | 2 s | 8 s | Its standby had begun to load only 9 s before the cut |

The plan gave up 23 standbys, from 336 s on, and there were three full collections. [The lag of the live heap](bugs/passing-peak-refuses-job-zones.md) caused those and the refusal. One node also [ran out of files](bugs/connections-take-the-last-files.md).

## Run 10: with windows for each shard, and splits side by side

The build is 7f075d51, with seed 7812. It has the first fixes of those three bugs. A starved generator ran out of files after 8 s, so **the load was eleven twelfths, and the alerts were not checked.** An earlier try is void, since I had given the generators 90 s to get ready and they need up to 110.

| Seconds | Typical | p99 | Seconds with a p99 over 1 s | Slowest | Computing | Kernel and network | Waiting for the disk | Stolen | Idle | Threads that wait for a core |
|---|---|---|---|---|---|---|---|---|---|---|
| 0 to 10, cold code | 1,643 ms | 3,847 ms | 95% | 9 s | 66 | 16 | 0.1 | 6 | 8 | 163 |
| 10 to 80, new devices | 287 ms | 631 ms | 23% | 15 s | 50 | 25 | 0.3 | 8 | 12 | 159 |
| 80 to 250, all 24 splits | 157 ms | 323 ms | 2% | 2.5 s | 36 | 18 | 1.1 | 4 | 36 | 51 |
| 250 to 509 | 151 ms | 299 ms | 4% | 20 s | 31 | 14 | 1.0 | 9 | 41 | 42 |
| 509 to 540, the rack is cut off | 164 ms | 323 ms | 7% | 17 s | 24 | 11 | 0.9 | 5 | 55 | 32 |
| 540 to 580, it is back at 550 | 220 ms | 669 ms | 41% | 27 s | 37 | 16 | 2.3 | 11 | 29 | 78 |

No collection was full, and no generator was refused anything. The stalls were these:

- At 311 s a host began to take 4 cores from a node with five shards. It gave up the first two after 10 s.
- The rack's shards all had owners 1.2 s after the cut. A few alerts of every shard then took 16 s, which I take for [the wait for a sender that has gone](../docs/internals/flow.md#how-our-delay-lengthens-waits), here the dead generator.
- At 545 s one survivor's disk stood still for about 10 s. With a rack lost, its shards had no majority without it.

Splits are no longer what is late, so I did not try founding with 48 shards, and the default stays.

## Run 11: after the work on speed

The build is 77cadc3f, with seed 7821. The rack was cut off at 547 s. The generators' receivers shut connections beyond 10,000 and not 12,800, to keep files of their own. The hosts stole 3 cores, against 10 in run 9, so these machines were kinder.

Promises 1 to 5 held over 121,280,495 alerts, with 0.18 to 0.31 wrong visits in 10,000. Promise 1 rests on 857 positions, and promise 5 leaves out the first 150 s and the 65 s round the rack.
All 116,414,491 webhooks arrived, by count and checksum. No generator was refused anything, and no node turned a connection away. The nodes used 42 cores.

| By slice | 0.6.0, in runs 6 and 7 | Run 11 |
|---|---|---|
| p99 from 150 s on | 5.8 to 12.5 s | 0.47 to 2.7 s, and under 1 s in ten |
| The same without the 65 s | 0.32 to 2.6 s | 0.27 to 0.96 s |
| Slowest alert of the first 150 s | 58 and 13 s | 16.5 s |
| Slowest alert round the lost rack | 71 and 46 s | 14.3 s, and at most 5.6 s in eleven |
| Full collections | 4 and 8, in 20 minutes | 2, in 11 minutes |

| Seconds | Typical | p99 | Seconds with a p99 over 1 s | Slowest | Computing | Kernel and network | Waiting for the disk | Stolen | Idle | Threads that wait for a core |
|---|---|---|---|---|---|---|---|---|---|---|
| 0 to 10, cold code | 1,395 ms | 3,647 ms | 86% | 10.6 s | 67 | 18 | 0 | 4 | 6 | 165 |
| 10 to 80, new devices | 228 ms | 464 ms | 13% | 16.5 s | 53 | 27 | 0.3 | 3 | 13 | 140 |
| 80 to 360, all 24 splits | 147 ms | 293 ms | 3% | 4.4 s | 37 | 18 | 0.7 | 4 | 35 | 54 |
| 360 to 545, calm | 135 ms | 263 ms | 0 | 1.3 s | 33 | 14 | 0.9 | 3 | 45 | 32 |
| 545 to 570, the rack is cut off | 210 ms | 517 ms | 27% | 14.3 s | 31 | 15 | 1.1 | 2 | 46 | 61 |
| 570 to 610, it is back at 587 | 176 ms | 340 ms | 8% | 4.5 s | 41 | 17 | 0.9 | 3 | 34 | 73 |
| 610 to 660 | 140 ms | 269 ms | 0 | 1.1 s | 33 | 15 | 0.9 | 1 | 45 | 33 |

The idle cores of the rack's loss include the lost rack's 30.

| Phase | Half | 90% | Last | Why the last was last |
|---|---|---|---|---|
| A node's saves take under 250 ms | 35 s | 90 s | 125 s | Two machines were slow. Their commits took two to four times as long as others' |
| The 24 shards have split | 224 s | 311 s | 359 s | A node takes part in one at a time. A split stood for 175 ms as a rule, and 1.2 s at most |
| The rack's 19 shards have owners, from the cut | 1.1 s | 1.2 s | 1.3 s | The election's time-out. None had to load an engine |
| The rack owns them again, from its return | 9 s | 13 s | Over 23 s | One node had two full collections as it took on engines |

## What stands in the way

1. **The first ten seconds have no core to spare.** The compiler takes 16 cores, and sockets and virtual threads 21, most of them for webhooks. 165 threads wait for a core.
2. **After a rack's loss, eight nodes are nearly full.** Between 550 and 560 s, four survivors had under one idle core. The latest shard went to the slowest machine, which had been left two shards and now had four. Senders also took busy survivors for silent, and connected again. I did not trace how much each of those adds.
3. **Webhooks cost 37% of the nodes' CPU while devices are new, and 27% when calm,** counting all virtual threads. In run 9 parking and waking threads was about a third of that. An event loop that gathers for a millisecond might save half of those wakes, but would slow the largest operator's sink, which waits for each answer. I did not build it.
4. **Heaps are 70 to 75% live,** so the collector takes 6 cores and the plan gave up 14 standbys. An idle engine of 830,000 devices took about 0.78 GB, where the budget counts 0.52. Each of its slices has some 20 objects for each of 18,000 operators, which came to about 1 GB on a node. Making those only when they are needed is what I would try next.
