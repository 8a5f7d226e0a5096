# The main number: where 0.2.0 stands, and why

Subject: Measurements. Status: a record of runs.

**Goal.** Three times 0.1.0 on `day` at scale 1: about 1.85 µs a position over all three nodes, from 5.5. Wrong answers and lost data came first, and they took
most of the release. This entry has the roofline, the profiles, and what the first speed work did and did not bring.

## Result

On a quiet 32-core machine, in turns with 0.1.0, commit 7732e37 gave **1.41 times** as much. The goal of 3 is missed: 3.8 µs a position is five times the roofline below.

| Seed | 0.1.0 | 0.2.0 | Ratio | p99 over all alerts, ms | Slowest alert of the warm-up, s |
|---|---|---|---|---|---|
| 88201, on a busier host | 148,018 | 219,828 | 1.49 | 607 and 1,399 | 3.5 and 12.2 |
| 88202 | 194,239 | 261,064 | 1.34 | 635 and 1,447 | 2.1 and 2.5 |
| 88203 | 185,630 | 261,050 | 1.41 | 671 and 1,431 | 2.4 and 3.0 |

| Over the three seeds | 0.1.0 | 0.2.0 |
|---|---|---|
| p99 of alerts that awaited no gap, which in 0.2.0 were 99% | 129 to 189 ms | 124 to 132 ms |
| Wrong visits per 10,000 | 0.32 to 0.35 | 0.05 to 0.07 |
| Loading 20M zones | 102 to 111 s | 104 to 107 s |

[cost-of-the-fixes.md](cost-of-the-fixes.md) compares 0.3.0 with 0.2.0.

The CPU of a whole run, loading and checking included, did not change measurably, and a run takes 30 to 50 s longer, probably because it waits out the longer holds at its end.
On three 4-core machines an earlier build gained only 8%, in one run.

## Roofline

An estimate, not a measurement. It assumes 3 GHz, two instructions a cycle, 90 ns to memory with eight misses overlapped, and 0.5 ns a byte on each side of a socket.

| Work that cannot be avoided | Count for one position | µs |
|---|---|---|
| Sockets: sender to owner, and owner to two followers | 31 B, received three times and sent twice | 0.08 |
| Three logs: checksum and a direct write | 93 B at 0.3 ns | 0.03 |
| Fixed cost of entries: a sync and its wake-ups | 12 shards, 10 entries a second, 3 replicas, 100 µs each, over 800,000 | 0.05 |
| Judging once: hash slot, row, episodes, and for half of all positions a cell and a shape | 9 cache lines, and 700 instructions | 0.22 |
| Coding once, and shipping 7 B twice | 2 lines, and 400 instructions | 0.10 |
| A checkpoint of the rows every 45 s, to three disks | About 10 B, three times | 0.04 |
| **With one judge** | | **0.52** |
| **With a standby that judges too** | | **0.74** |

## Profiles

Three machines of 4 cores, seed 7101, async-profiler for 40 s from the 80th second, in percent of one node's CPU. The three runs were on the same machines, one run each.
Their hosts carried other benchmarks, more of them as time went on.

| | 0.1.0 | Fixed roles, new rules and limits (a987b57) | With history coded once (08aa8b9) |
|---|---|---|---|
| Per CPU-second | 181,507 | No figure: 75 s to catch up from the start, which broke promise 5 | 195,724 |
| Cores in the calmest 10 s, and the busiest | 2.2 and 7.6 | 3.4 and 5.1, once caught up | 3.1 and 5.9 |
| Engine | | 31 | 30 |
| History: append, sort and code | | 17 | 6 |
| Peer connections and the log | | 14 | 16 |
| Clients' connections | | 6 | 8 |
| Collector, the shares that showed | | 5 | 8 |
| Compiler | | 4 | 8 |

## What we learned

- **The expected gain from judging twice, not three times, was not there to take.** On these machines the calmest windows of 0.1.0 cost less than ours: 2.2 cores against 3.1.
  The likely reason is that its followers rested at times, which is also what made its failovers slow. What fixed roles bought is evenness and a warm standby.
- **A standby that trails and jumps to checkpoints** should have saved 0.3 to 0.45 µs, and saved nothing ([fixed-roles.md](fixed-roles.md)).
- **The new rules and metering cost** 8 to 10% of the engine on `day`, and a quarter to a third on `port` ([yards.md](yards.md), [zone-costs.md](zone-costs.md)).
- **Fewer, larger entries** saved up to 0.5 cores and put p99 at 325 ms. They were taken back ([credit.md](credit.md)).
- **The compiler is still at work in the measured window.** The busiest windows are at 60 to 80 s and 110 to 130 s, when the first lingers fall due. We guess that new branches throw compiled code away.
- The profile is flat: no method of ours has over 2.2%. The engine alone takes 1.2 µs for two judgments, which is 2.7 times its share of the roofline.

## What is left to try, largest first

1. Judge once. That needs state that is its own checkpoint: flat, mapped rows that a standby takes as pages. Episodes are now flat cells, but on the heap ([flat-episodes.md](flat-episodes.md)).
2. One log write and one peer message for all of a node's shards in a tick, in place of one for each.
3. Keep rare paths out of the hot methods, or train them ahead of time ([cold-start.md](cold-start.md)). This is also the cold start's main cost.
4. A backlog as one run. It still costs 401 to 660 ns a position, against 247 to 365 for a live one.
