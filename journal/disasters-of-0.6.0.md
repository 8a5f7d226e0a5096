# A kill, a freeze and the storm: 0.6.0 beside 0.5.0

Subject: Measurements. Status: a record of runs.

## The question for a cluster

The figures for failures come from single runs of earlier builds. On three nodes of four cores at scale 1, how late is the slowest alert of the finished build through a kill and a freeze, and how does it ride out `all` with a kill?
Three clusters run it side by side, and a fourth runs 0.5.0. [The earlier runs](the-cost-of-a-backlog.md#runs) give the method.

The build is d52fccf8. A Python loop of 20M additions took 0.8 to 1.1 s on its machines, and 1.1 to 1.3 s on those of 0.5.0, so the comparison flatters it. Each figure is the worse of the two generators'.
All six runs of 0.6.0 held their promises, with under one wrong visit in 10,000.

## `all`, with a kill 5 s into the storm

| Seconds | Target | Seed 6611 | 6612 | 6613 | 0.5.0, seed 6611 |
|---|---|---|---|---|---|
| The fleet's first 90 s: the slowest alert | 10 | 7.7 | 11.2 | 6.3 | |
| Live alerts' p99 | 1 | 2.0 | 2.6 | 1.0 | 8 to 34, in each 20 s |
| Their worst 10 s | 3 | 3.6 | 4.0 | 2.4 | |
| The slowest | 10 | 130, and otherwise 5.9 | 7.7 | 7.2 | 54 |
| Drained | 60 | 125 | 111 | 119 | About 340 |
| The storm's last alert | 75 | 190 | 174 | 185 | |
| The redraw: reporting devices at p99 | 10 | 10.8 | 9.5 | 9.3 | |
| Silent ones | 20 | 38 | 63 | 28 | |
| The returned node's first shard | | 57 | 57 | 53 | 157 |
| Full collections | None | None | None | None | 91 |

0.5.0 was still behind from its start when the storm came, and one of its nodes ran out of heap at second 400. Its run was stopped unchecked, and its drain is read from the nodes' logging.

## `day`, with a kill and a freeze

The nodes had been up for 200 s. One is killed at second 70 and started at 90. Another is frozen from 185 to 200. These are the slowest alerts. There was no time for 0.5.0.

| Seconds | Target | Seed 6611 | 6612 | 6613 |
|---|---|---|---|---|
| A new fleet's first minute | 5 | 4.8 | 4.5 | 4.4 |
| The kill | 3 | 1.2 | 1.2 | 1.6 |
| The return | 3 | 1.1 | 1.0 | 1.4 |
| The freeze | 3 | 2.0 | 2.4 | 1.4 |
| The thaw | 3 | 0.5 | 15.0 | 1.0 |

## Not traced

- **Seed 6611 has a slow alert that was decided in second 157,** in both workloads: 56 s in `day`, and 130 s in `all`. No fault was near. The second ended a minute after the drain, so it looks like an outage's wait.
  [The late first position](bugs/late-first-position-begins-a-count.md) showed the same way, but is fixed in this build. It was later [traced to four lost positions in a row](bugs/four-lost-positions-wait-a-minute.md).
- **The thaw of seed 6612.** The node that had been restarted owned three shards, and its cores were 88% busy, against 35% on the other. It was told to stand by for a fourth just as the frozen node thawed, and gave that up 7 s later. It was behind for 15 s, until two shards had moved.
  [It did not recur](thaws-and-lost-racks.md#the-thaw) on a small cluster.
