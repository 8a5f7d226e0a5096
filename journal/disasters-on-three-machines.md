# Kills, returns, restarts and the storm on three machines

Subject: Measurements. Status: a record of runs.

These runs answer [the question](owners-first.md#the-question-for-a-cluster). Each is one run at scale 1 with seed 6601, on three virtual machines of 4 cores with 6.5 GB of heap, and two generators of 8 cores with a slice each.
The machines' traffic goes through tunnels on their own cores, and a Python loop took 0.6 to 0.95 s on them. So a node had about three cores of uneven speed, and memory that it had not touched was dear.
Zones were loaded once, and the nodes were started 30 to 50 s before each load. [node.py](experiments/disasters/node.py) broke and sampled each node, and [report.py](experiments/disasters/report.py) prints a timeline. The runs took 26 core-hours.

| Run | Build | Checked |
|---|---|---|
| Before | 1c6b65fe. An earlier run had left the owners at 5, 5 and 2 | No. It was stopped while far behind |
| A | With [the rule for roles](owners-first.md) alone, but for a cheaper decoding of entries | No. My schedule ended the nodes too soon |
| B | Also turns for checkpoints, [a rehearsal, and less inlining](a-fast-start.md) (100 and 800). Owners at 5, 5 and 2 | Promises 1 to 4 held |
| C | About eeb35b6e, which also has slices, saves and an heir's fresh checkpoint | Promises 1 to 4 held |
| Storm 1 | 9f2d10b9, `all` | No. My time-out ended the check |
| Storm 2 | About 8fd3020c, `all` | Promises 1 to 4 held, with 0.44 wrong visits in 10,000 |

Another run of the first build had one generator fail to start, and is left out. The unchecked runs show only rates.

## The slowest alert

| | Target | Before | A | B | C |
|---|---|---|---|---|---|
| A new fleet's first minute | 5 s | Still 7 s behind after 90 s | 3 s behind after 70 s | 4.6 s | 5.4 s |
| A node is killed | 3 s | Already behind | Already behind | 4.4 s | 2.9 s |
| It comes back | 3 s | The rate fell to 3% of the load, 65 s after its start | The rate was 60 to 210% of the load | 4.0 s | 1.8 s |
| A node is frozen, and thaws | 3 s | | Its shards had no standbys, and stood for 5 to 15 s | 1.6 s; 5.1 s | 2.9 s; 0.4 s |
| All are killed and started | 20 s | | | 52 s | 35 s |

## Phases, and their tails

Times are seconds from the fault, or from the node's start for a return. With three nodes or four shards, 90% is the last. The limits count only what no design avoids on these machines.

| Phase | Limit | Run | Half | 90% | Last | Why the last was last |
|---|---|---|---|---|---|---|
| A dead node's shards have owners | 0.75, the silence before an election | B | 1.2 | | 1.4 | 0.1 to 0.2 s of catching up |
| | | C | 1.1 | | 1.2 | The random part of the time-out |
| | | Storm 1 | 1.8 | | 2.3 | Standbys that had just begun |
| | | Storm 2 | 1.2 | | 1.2 | |
| A returned node owns its shards | About 4: 1 to start a JVM, 2 to read 3 GB of zones, 1 to fetch and load four states | Before | | | Never | It judged on 1.7 cores, and never caught up |
| | | A | 38 | | 61 | It served after 19, and replayed cold. The last came by an election |
| | | B | 32 | | 38 | It had five to take, two at a time |
| | | C | 21 | | 29 | Its replicas were open after 8. The first heirs needed 12 s in cold code, and the later ones 4 to 9 |
| | | Storm 1 | 42 | | 58 | Cold replay hardly gained on a log that grew twice as fast |
| | | Storm 2 | 25 | | 43 | Each pair of heirs took 17 s: a fresh checkpoint, its transfer and a cold load, on full cores |
| All restarted: nodes serve | 4, with the second for which they were down | A | 8.1 | | 8.3 | |
| | | B | 9.6 | | 10.1 | |
| | | C | 7.9 | | 8.5 | 2 s for the JVM and the control group, 2 to 4 for the catalog, 2 to 3 to check the logs |
| Shards have owners | 5, with 12 s of log in warm code | A | 22 | 29 | 31 | A round of log in cold code |
| | | B | 20 | 26 | 28 | One node had six shards |
| | | C | 14 | 17 | 17 | Two took 10 s to catch up, where the quickest took 3 |
| The storm has drained | 23: 108M positions at 650 ns on the three cores that live positions leave | Storm 1 | | | About 220 | See below |
| | | Storm 2 | | | 158 | The cores were full |

## Where the cores' time went

These are percentages of the cores of the nodes that were up, by thread. "Outside" is the tunnels, time stolen by the host, and threads that ended between two samples.

| Run and seconds | Judging | Compilers | Collector | Raft and sockets | History, owners and the rest | Outside | Disk | Idle |
|---|---|---|---|---|---|---|---|---|
| Before, new fleet, 0 to 20 | 33 | 28 | 3 | 10 | 8 | 11 | 0 | 7 |
| Before, after the return, 130 to 170 | 33 | 9 | 14 | 9 | 8 | 21 | 0 | 6 |
| A, new fleet, 0 to 20 | 26 | 28 | 3 | 12 | 10 | 14 | 0 | 7 |
| A, after the return, 120 to 140 | 26 | 14 | 9 | 11 | 12 | 18 | 0 | 9 |
| B, new fleet, 0 to 10 | 37 | 12 | 4 | 11 | 10 | 10 | 0 | 15 |
| B, after the return, 110 to 140 | 22 | 8 | 5 | 13 | 15 | 24 | 1 | 11 |
| C, new fleet, 0 to 10 | 26 | 16 | 7 | 12 | 14 | 13 | 0 | 10 |
| C, two nodes, 74 to 90 | 18 | 8 | 1 | 12 | 15 | 19 | 1 | 26 |
| C, the return, 90 to 120 | 17 | 11 | 2 | 10 | 19 | 16 | 1 | 25 |
| C, the restart, 186 to 202 | 13 | 23 | 4 | 12 | 25 | 11 | 1 | 12 |
| C, catching up, 202 to 230 | 19 | 18 | 3 | 14 | 19 | 17 | 0 | 9 |
| Storm 2, redraw on two nodes, 70 to 90 | 33 | 13 | 3 | 13 | 13 | 16 | 1 | 9 |
| Storm 2, draining, 130 to 220 | 23 | 4 | 4 | 13 | 19 | 27 | 1 | 9 |

The machines were busy in every late phase, so each needs less to do. None waited for a disk. After the restart in C, acknowledgements and the alerts' p99 were 25 s late at worst. I did not trace why a few alerts took 35 s.

## The storm

| `all`, with a kill 5 s in | Target | Storm 2 |
|---|---|---|
| Live alerts: p99; worst 10 s; slowest | 1 s; 3 s; 10 s | 4.2 s; 7.5 s; 12.4 s |
| Drained; its last alert | 60 s; 75 s | 158 s; 228 s |
| The redraw: reporting devices at p99; silent ones | 10 s; 20 s | 14 s; 76 s |
| Full collections | None | One, of 0.4 s |

Every target is missed. While it drained, judging had under a quarter of the cores, so a faster engine alone cannot reach 60 s here.
In Storm 1 the live load ended before the drain. The last backlog then cost about 7 µs a position, and each node had a full collection.

The full collection of Storm 2 came after the drain, as a node loaded its fourth standby. In it and in the one of Storm 1 that I read, a young generation of about 1.7 GB suddenly survived almost whole, with 0.6 GB in reserve.
`-XX:G1ReservePercent=20` should prevent that, and [was tried later](the-cost-of-a-backlog.md#the-collectors-reserve).

## The collector's settings

Each node of a run had other flags, so the machines and the number of engines differ too. These are the pauses of seconds 40 to 90 in B, and 70 to 200 in Storm 1.

| Run | Flags | Pauses | Their sum; median; longest, ms | Marking cycles |
|---|---|---|---|---|
| B | A goal of 50 ms | 65 | 2,220; 33; 69 | 5 |
| B | 100 ms, regions of 16 MB, marking from 65% | 20 | 1,138; 61; 106 | 2 |
| B | 100 ms, regions of 16 MB, a young generation of 15% at least, tenuring after one collection, compact headers | 15 | 969; 64; 175 | 1 |
| Storm 1 | **100 ms** | 66 | 3,126; 48; 103 | 9 |
| Storm 1 | 100 ms, regions of 16 MB | 40 | 2,423; 72; 99 | 4 |

The goal alone was never run beside the old one. With it, and with less garbage from other changes, the collector took 0.1 cores a node in C, against 0.3 in B's first row. Larger regions may gain a little more, but the launcher does not know
whether the heap is small. ZGC [lost before](full-scale.md#result), and was not tried again.
