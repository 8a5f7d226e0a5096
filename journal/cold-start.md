# A cold start, and what did not shorten it

Subject: Replication and failover. Status: superseded by [a-fast-start](a-fast-start.md).

## Problem

Nodes that start under the full load should carry it within 10 s. In 0.1.0 that took 20 to 50 s at scale 1. **The target is missed.**

In a profile of three nodes' first 25 s (`day` at scale 0.1 and 800,000 positions a second, four cores each), the optimising compiler was 40% of the CPU, the quick one 6%, and the engine 19%. That cluster caught up after 7 s.
It is the real fleet that is slow to start.

## Options

[trials](experiments/cold-start/trials) runs three nodes of two cores each on an 8-core virtual machine. It loads 1M zones, kills the nodes, starts them with the option, and sends 300,000 positions a second for 25 s. Each of three machines ran each option once, in a different order.

| Option | Seconds until ready | CPU-seconds of all three, start included |
|---|---|---|
| None | 7.3, 6.2, 5.9 | 313, 214, 232 |
| The JDK's ahead-of-time cache, trained on such a run | 5.4, 3.8, 3.5 | 233, 169, 186 |
| [A warm-up](experiments/cold-start/WarmUp.java) that judges a simulated fleet while the node opens | 10.7, 7.4, 8.7 | 295, 217, 251 |
| Six compiler threads | 10.0, 6.3, 7.2 | 328, 227, 244 |

I gave the benchmark too short a time-out to write its latencies, so these runs have only CPU, over about 90 s, and their alerts were not checked. On a shared machine I got times that followed its load and nothing else: caught up after 7, 8 and 25 s
with no option, and after 15 s and never with the cache.

- The cache is the only gain. It needs a run under load with the very jar and JDK, and is written only at an orderly exit, so the manual gives the two settings and the launcher does nothing by itself.
- The warm-up delays the start by about as much as it saves. A start is already bound by the CPU, and the engine is a small part of what must be compiled.

I also suspected that many shards in code that still counts its branches would fight over the counters, and starve the compiler. [ColdReplay](experiments/cold-start/ColdReplay.java) has six shards judge 11M positions on four cores, on the same three machines:

| Entries at a time | Cold, seconds | Warm |
|---|---|---|
| 6 (two runs) | 11.4 and 9.1, 5.4 and 7.6, 6.8 and 7.4 | 3.0 to 3.9 |
| 4 | 8.4, 5.8, 7.2 | 2.2 to 3.4 |
| 2 (two runs) | 8.8 and 8.4, 5.8 and 6.8, 7.6 and 7.7 | 4.2 to 6.6 |
| 1 | 13.9, 9.8, 12.8 | 9.5 to 11.7 |
| 6, each waiting for its method to be compiled | 10.7, 7.5, 9.2 | 2.5 to 3.5 |

Nothing there is worth a rule. Being cold costs the engine about 4 s, whatever is done.

## At scale 1

One run of `day` on three 4-core machines, one of which was four times slower than the fastest. All three nodes were killed at once and started a second later.

| Step | Seconds from the start |
|---|---|
| The nodes serve, with 20M zones open | 9 to 13 |
| Each shard has judged its log since the checkpoint, in 7 to 21 s | 16 to 31 |
| The senders have acknowledgements again | About 60 |

Promises 1 to 4 held. The slow node came up last, and owned nothing, so the others caught up five and seven shards each. Nodes that started together now share shards out even under overload, which I have not measured at this scale.

What is left is the replay: on average half a round, 20 s of the whole load, in a cold JVM with a cold page cache. Shorter rounds would cut it, and cost CPU and archive bytes all day.

## What the compiler does for so long

In 0.4.0's profile, compiling was still 18% of all CPU from second 70 to 130. I expected a few methods that kept being thrown away. It is mostly a long tail of first compilations.

Each node of one cluster had other flags, under `day` at scale 0.04 for 150 s. The first node also took the zones, so its figures are somewhat too high. Work is counted in the bytecode that the optimising compiler inlined.

| Flags | Compilations | First time, MB | Again, MB | Apply threads, CPU-seconds |
|---|---|---|---|---|
| None | 5,644 | 20.4 | 7.3 | 20.5 |
| `PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0` | 4,292 | 19.8 | 2.4 | 21.1 |
| `FreqInlineSize=100`, `InlineSmallCode=1000` | 5,238 | 11.0 | 4.2 | 20.0 |

The dearest method, `TrackFilter.review`, was compiled 12 times and is 1.5% of the work. The engine and `geo` are a third, and `cluster`, Ratis and Netty another third.
Less inlining costs a warm engine 7 to 9% in its own benchmark, which this small cluster could not show. So I took neither. The trap limits have yet to be tried on a warm engine.

Making the ahead-of-time cache kept a node from exiting for 30 s after SIGTERM, which is all that `waypost.service` allows, and the file was 103 MB. So a launcher could not simply make it at
each first stop. A restart with it was timed while other work starved the machine, and shows nothing.
In that restart, judging 3.8M positions again took the apply threads over 20 CPU-seconds, while each node's compiler got under half as much CPU as they did.

## Compiling less of the long tail

I guessed that a method which runs once for each batch never repays its optimising, and raised `Tier4InvocationThreshold`, `Tier4CompileThreshold` and `Tier4BackEdgeThreshold` together.
Each node of one cluster had other values, in one run of `day` at scale 0.04. These are CPU-seconds from second 60 to 150.

| Thresholds | Optimising compiler | Apply threads | Other threads, without the quick compiler | Sum |
|---|---|---|---|---|
| The defaults | 13.5 | 4.9 | 27.9 | 46.3 |
| 15 times as high | 4.3 | 6.6 | 37.5 | 48.4 |
| 100 times as high, on the node that also took the zones | 1.8 | 9.9 | 58.4 | 70.1 |

Code that still counts its branches costs at least what the compiler saves, and goes on costing it. So the defaults stay. The nodes' loads may have differed, and I did not swap their flags.

Not tried: lower thresholds, compact object headers, fewer collector threads, and `MaxTenuringThreshold=1`. The last may pay, since copying survivors is over half of the collector's pauses at scale 1.
