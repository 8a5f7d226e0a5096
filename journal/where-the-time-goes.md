# Where the time of the main job goes

Subject: Measurements. Status: a record of runs.

Each table is one run of `day` at scale 1 and its natural rate: 4M devices, 20M zones and 803,000 positions a second. Three nodes have four cores and 6.5 GB of heap each, on one
virtual machine of 32 cores (AMD Zen 5, 3.3 GHz), and the generator has the other cores. [record.py](experiments/where-the-time-goes/record.py) samples the kernel's counters for each
node's cores and threads every 2 s, and profiles the last 40 s. [report.py](experiments/where-the-time-goes/report.py) prints the figures. The job never ends, so its "time" is CPU time for each position, and the wait for each alert.

With three machines, "half had finished" is the second, and 90% is the same as the last. So the tail below is from the second to the last.

## The limit

The prices are measured on this machine while it was busy: 12.6 ns for a line of memory when 32 reads overlap, 60 µs for an exchange over TCP and 0.5 ns for each byte, 0.3 ns for a byte of AES-GCM, and 0.2 ms of CPU and 0.5 ms of waiting for a sync. The counts are estimates.

| What no design with an owner, a standby and three copies can avoid | Count for each position | ns |
|---|---|---|
| The device's slot and row, and the index's cells and shapes, on two replicas | 13 lines | 165 |
| The filter's and the shapes' arithmetic, on two replicas, at four instructions a cycle | 2,500 instructions | 190 |
| Sorting it into the history | 2 lines | 25 |
| Its bytes from the client and to two peers, with history and checkpoints, under TLS | 120 bytes | 130 |
| One exchange with each of 64 gateways on each node every 100 ms | 1,920 a second | 145 |
| One sync on each node every 100 ms | 30 a second | 8 |
| **All** | | **About 650, or half a core** |

The least that has been measured in Java is about 1,050 ns: 620 for a skeleton of the data path, and twice 218 for an engine with no rules. A request needs one exchange with the client, one with a peer and one sync, which is about 1 ms, besides any wait for a batch.

## Before the rebuild: 1c6b65fe, seed 8101

**A position takes 9,100 ns, which is 14 times the limit.** An alert takes 125 ms at the median and 250 ms at p99 in a calm ten seconds. Over seconds 60 to 150 its p99 was 3.7 s. All promises held.

| Phase | First node done | Second | Last | Why the last was last |
|---|---|---|---|---|
| Loading 20M zones | 118 s | 118 s | 118 s | All wait for the one node that parses the upload |
| Cold start, until a save takes under 250 ms | 21 s | 23 s | 25 s | No difference of work. All three are short of CPU |
| A round of checkpoints and segments that began at second 137 | 149 s | 153 s | After 153 s | Node 0 sent the most to its peers, 27.5 MB/s against 23 and 24 |

Shares are of a node's four cores, as the range of the three nodes.

| Phase | Computing | In the kernel | Network interrupts | Idle on the disk | Idle | Threads queued for a core | What the idle wait for |
|---|---|---|---|---|---|---|---|
| Loading zones | 58% on one, 13% on two | 8 to 9% | Under 1% | 2% | 30% and 75% | 0.3 to 1.3 | The parser |
| Cold, seconds 0 to 20 | 70 to 74% | 22 to 25% | Under 1% | 1 to 2% | 2 to 4% | 5.8 to 6.3 | |
| Warming, 20 to 60 | 58 to 60% | 5 to 6% | Under 1% | 3% | 31 to 33% | 2.4 to 2.7 | The next batch |
| Warm, 60 to 109 | 54 to 55% | 5% | Under 1% | 4% | 35 to 37% | 1.9 to 2.2 | The next batch |
| That round, 130 to 148 | 70 to 72% | 15 to 16% | 1% | 2% | 10 to 13% | 5.7 to 6.5 | |

A warm save takes 130 to 150 ms on average. Of that, 60 to 66 ms are the commit and 25 ms the applying, and the rest is the wait for the next entry. The commit is a hundred times what the disk needs. All shards log on one beat, so their threads queue for four cores, and the collector's pauses fall among them.

| ns a position, by thread | Cold | Warming | Warm | That round |
|---|---|---|---|---|
| Applying, which is nearly all the engine | 5,869 | 3,070 | 4,343 | 5,399 |
| Collector | 440 | 739 | 1,868 | 2,309 |
| Compiler | 4,304 | 3,156 | 667 | 708 |
| Peers and Ratis | 1,004 | 635 | 669 | 1,243 |
| Clients and owners | 710 | 578 | 559 | 630 |
| History and checkpoints | 224 | 382 | 376 | 1,265 |
| Others | 2,082 | 1,057 | 646 | 803 |

The profile of the last 40 s has 10,600 ns. Its largest parts are the collector with 2,150, stowing devices' pasts and fetching them back with about 1,500, the rest of the engine with 2,500, Raft and peers with 930, and checkpoints and shipping segments with 800.

**So the machines are busy, and each must be given less to do.** They hardly wait for disks, the network or each other, and no node lags the others by more than 4 s.
The surprise was the pasts. On this heap they begin to spill after about 80 s, and then each ordinary position of a device that once lost one fetches its past back, only to stow another's. The main number's own run has larger heaps, and hides that.

## After slices, saves, gap notes and the new data path: 17d50a04, seed 8102

**A position takes 4,300 ns, which is under 7 times the limit, and 0.47 of what it took.** Over seconds 60 to 150 an alert took 116 ms at the median and 198 ms at p99, and no ten seconds had a p99 over 205 ms. All promises held.
This is one run, on small heaps that hurt the earlier build more than the main number's own run does. [The comparison with 0.5.0](main-number-of-0.6.0.md) is the figure to quote.

| Phase | First node done | Second | Last | Why the last was last |
|---|---|---|---|---|
| Loading 20M zones | 127 s | 127 s | 127 s | All still wait for the one node that parses the upload |
| Cold start, until a save takes under 250 ms | 3 s | 5 s | 7 s | No difference of work that the counters show |

| Phase | Computing | In the kernel | Network interrupts | Idle on the disk | Idle | Threads queued for a core | What the idle wait for |
|---|---|---|---|---|---|---|---|
| Loading zones | 61% on one, 16% on two | 7 to 9% | Under 1% | 2 to 3% | 28% and 73% | 0.3 to 1.5 | The parser |
| Cold, seconds 0 to 20 | 44 to 53% | 5 to 7% | Under 1% | 6 to 7% | 36 to 42% | 1.9 to 2.7 | The next batch |
| Warming, 20 to 60 | 31 to 33% | 2 to 3% | Under 1% | 2 to 3% | 62 to 64% | 0.8 to 1.0 | The next batch |
| Warm, 60 to 109 | 24 to 26% | 2% | Under 1% | 3% | 68 to 71% | 0.6 to 0.8 | The next batch |

| ns a position, by thread | Cold | Warming | Warm | Warm, before |
|---|---|---|---|---|
| Applying, which is nearly all the engine | 3,223 | 2,361 | 2,277 | 4,343 |
| Collector | 437 | 134 | 103 | 1,868 |
| Compiler | 1,476 | 853 | 244 | 667 |
| Peers and Ratis | 549 | 415 | 384 | 669 |
| Clients and owners | 555 | 340 | 341 | 559 |
| History and checkpoints | 467 | 218 | 227 | 376 |
| Others | 1,141 | 782 | 515 | 646 |

The profile of the last 40 s has 4,376 ns.

| Part | ns | What stands out in it |
|---|---|---|
| The engine, on two replicas | 1,974 | The first pass has 688 and the second 606. Waits for memory show as `Operator.touch` with 79 and `DeviceKey.operatorLength` with 71. Dealing rows to slices, `PositionBatch.select`, has 80 |
| Raft, peers and unpacking | 684 | The peers' event loops have 231, nearly all of it in the kernel or outside our code |
| History | 376 | No one method has over 31 |
| Clients and owners | 364 | |
| Checkpoints and shipping segments | 281 | `RowCodec` has 63 |
| Compiler and collector | 255 | |
| Chores | 177 | Waking up has 45, and looking operators up 22 |
| Reviews and look-ups | 153 | |
| The feed | 111 | |

**The nodes are now idle for two thirds of the time, and the engine is 45% of what is left.** It takes about 1,000 ns on each replica, where the limit's table allows 180.
Everything else is spread thin, and no other part has a sixth. Twice 0.5.0 is about 3,200 ns, so the engine has to lose half, or every part a quarter.

## After six shards, vectors and cheaper chores: aa8ea0e1, seed 8105

**A position takes 3,900 ns, which is six times the limit, and 0.9 of what it took.** Over seconds 60 to 150 an alert took 137 ms at the median and 240 ms at p99, and the worst ten seconds had a p99 of 309 ms. All promises held.
So the longer turn has used nearly all the slack of the target of 250 ms. This is one run, and it gained less than [the main number's own](main-number-of-0.6.0.md), where wake-ups cost more.

| Phase | First node done | Second | Last | Why the last was last |
|---|---|---|---|---|
| Loading 20M zones | 82 s | 82 s | 82 s | None is last. All three now parse, and all follow one log |
| Cold start, until a save takes under 250 ms | 10 s | 10 s | 10 s | None is last. It was 3 to 7 s, and the wait is for commits, which took 140 ms on average |

| Phase | Computing | In the kernel | Network interrupts | Idle on the disk | Idle | Threads queued for a core | What the idle wait for |
|---|---|---|---|---|---|---|---|
| Loading zones | 61 to 63% | 12% | Under 1% | 2% | 22 to 24% | 2.1 to 2.2 | Not measured |
| Cold, seconds 0 to 20 | 49 to 56% | 7 to 8% | Under 1% | 7 to 10% | 29 to 34% | 1.3 to 2.0 | Commits, and the next batch |
| Warming, 20 to 60 | 35 to 38% | 2% | Under 1% | 3% | 56 to 60% | 0.5 to 0.8 | The next batch |
| Warm, 60 to 109 | 23 to 24% | 1.5% | Under 1% | 3% | 71 to 72% | 0.2 to 0.4 | The next batch |

The profile of the last 40 s has 3,739 ns.

| Part | ns | Before | Budget | What stands out in it |
|---|---|---|---|---|
| The engine, on two replicas | 1,771 | 1,974 | 1,800 | The second pass has 691, and no method of it over 17. Reading ahead has 325, and dealing rows to slices about 70 |
| Raft, peers and unpacking | 503 | 684 | 450 | The peers' event loops have 156 outside our code |
| Clients and owners | 378 | 364 | 300 | `OperatorNumbers.addTo` has 27, and a key is hashed three times |
| History | 358 | 376 | 200 | `HeadRow.code` has 47 |
| Compiler and collector | 266 | 255 | 350 | The compiler still has 200 in the third minute |
| Feed and chores | 196 | 288 | 100 | |
| Checkpoints and shipping segments | 180 | 281 | 150 | |
| Reviews and look-ups | 88 | 153 | 100 | Some of that is only [put off](history-and-captures-again.md) beyond the run |

The budgets were set on a slower machine, so they flatter these figures. **What stands in the way is that the cost is flat:** no method of ours has 2% of it, and the largest part, the second pass, is the rules themselves, on the positions that are near a zone or in doubt.

## By line and by allocation: d286aea4

This is one run of `day` at scale 1 on three machines of four cores, from second 170 to 256, with a sample for every 4 ms of CPU and every 512 kB allocated. Their hosts took away 0.2 to 1.6 cores meanwhile.
**A position takes 3,632 ns, and makes 237 bytes of garbage** where the budget is 150. It was taken before [the last three changes](waits-for-memory-at-full-size.md), which should take 37 ns from checkpoints and about 50 from the history.

The budgets were set where 0.5.0 took 6,900 ns. In [the main number's own runs](main-number-of-0.6.0.md) it took 5,590, so the last two columns scale them by 0.81. That is yet another machine, so they are only a guide.

| Part | ns | Budget | Scaled | Over it | What stands out in it |
|---|---|---|---|---|---|
| The engine, on two replicas | 1,616 | 1,800 | 1,460 | 156 | The second pass has 615, the first 398, finding devices and reading ahead for the second 389, timers 101 and dealing 100 |
| Raft, peers, unpacking and applying | 539 | 450 | 365 | 174 | The peers' loops have 238, unpacking 109 and the log writers 97 |
| History | 374 | 200 | 160 | 214 | Coding positions has 264, and dealing them into bins 66 |
| Clients and owners | 330 | 300 | 245 | 85 | A row is walked three times, for 45, 42 and 60. Packing has 55 |
| Checkpoints, shipping and merging segments | 262 | 150 | 120 | 142 | Captures have about 120. Merging has 57, which a shorter run hardly shows |
| Feed and chores | 206 | 100 | 80 | 126 | Counting usage has 25, and checking the catalog's file 20 |
| Compiler and collector | 203 | 350 | 285 | Met | The compiler has 134, which goes on falling |
| Reviews and look-ups | 103 | 100 | 80 | 23 | |
| **All** | **3,632** | **3,450** | **2,795** | **837** | |

### What stands between this and twice 0.5.0

About 750 ns must still go, or 900 by the main number's own run. No saving of that size is left within today's rules and formats.

- **No single cost is large.** Apart from the leak and the history's rows, which are dealt with, the dearest line of ours has 54 ns, and that is the one read of each device's row.
- **The engine's waits for memory only move.** Three ways of shortening them gave 0.99 to 1.02 of the whole engine, at full size. Its second pass is the rules themselves, and falls only if they do less.
- **Most of the excess is outside the engine.** It is 156 ns over its share, and the six other parts that miss theirs are 764 over. Each would have to lose from a fifth to three fifths.
- **The kernel has 621 ns**, spread over wake-ups, sockets, syncs and fresh pages. Fewer entries would lower that, but the turn has already used the slack in the p99.

These are the steps that are known, with estimates from their own entries. None but the first is enough, and each has a price that we would not pay.

| Step | ns | Price |
|---|---|---|
| Only the owner judges | About 900: half of the engine, and the unpacking | A takeover must load and replay, or [the state must be shipped](deleting-resting-standbys.md) |
| One log for each node, in place of Ratis's for each shard | Up to 250, as estimated with twelve shards | Every fault test again |
| [Fewer suspects away from edges](memory-of-the-first-pass.md) | Up to 200 | New rules, and the accuracy runs |
| [Clients that send packed rows, and columns of whole bytes](fewer-entries.md) | 130 | Two formats, and 19 bytes more between racks |
| [A table of entries in each segment](history-and-captures-again.md) | Not estimated. Coding the columns takes 71 in all | A format |
