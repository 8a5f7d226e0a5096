# 0.6.0 beside Flink with Kafka, and its other ways in and out

Subject: Measurements. Status: a record of runs.

The build is fcfd8103, on virtual machines of 32 AMD EPYC cores whose hosts had other tenants. [The scripts](experiments/beside/) write their files with seed 9310.
"Wait" is how long the machine's cores together waited for the host's. [The main number](main-number-of-0.6.0.md) has its own entry.

## Beside Flink with Kafka

`peers.sh` follows [the method of 0.4.0](figures-of-0.4.0.md), but for a shorter warm-up and stages on `port`, which keep it under the limit of open pairs.
Figures are positions per CPU-second, with the alerts' p99 in brackets. The promises held in all six runs.

| Files | Rate | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| `day` | 1.2M a second | 288,931 (172 ms) | 267,998 (170 ms) | 264,579 (167 ms) |
| | 2M | 320,633 (168 ms) | 302,550 (205 ms) | 325,506 (217 ms) |
| | **3M** | **300,117** (199 ms) | **307,921** (192 ms) | **327,800** (163 ms) |
| | Flink with Kafka, warming up | 69,594 | 58,834 | 69,906 |
| | **Flink with Kafka** | **113,289** | **104,297** | **99,049** |
| `port` | 200,000 | 28,459 (140 ms) | 34,943 (137 ms) | 31,024 (144 ms) |
| | 400,000 | 36,887 (150 ms) | 36,054 (187 ms) | 35,061 (167 ms) |
| | **700,000** | **40,791** (463 ms) | **38,627** (567 ms) | **41,096** (687 ms) |
| | Flink with Kafka, warming up | 2,877 | 2,982 | 2,605 |
| | **Flink with Kafka** | **4,492** | **4,744** | **4,352** |
| Wait | | 14 s | 26 s | 3 s |

**By the medians that is 3.0 times on `day` and 9.1 times on `port`, so the targets of 8 and 25 are missed.** The last stage of `port` counted as sustained, but acknowledged only 669,000 to 691,000 a second.

Both are less than 0.4.0 had, with 410,000 and 62,000 on another machine, where Flink's figures were much the same. The guess had been that the main number's gain would show here.
Since 0.5.0 standbys judge every entry by default, which would cost most where judging is most of the work. The shorter warm-up may cost `port` something too. Neither was tested, and these runs were not profiled.

To see whether 0.6.0 had lost it, both releases then played the files at once, in one run each. The machine was fuller, so the figures are lower.

| Files, and cores for each release with its generator | Rate | 0.5.0 | 0.6.0 |
|---|---|---|---|
| `day`, 10 | 1.2M | No figure: it broke promise 5, with a p99 of 17 s | 221,809 (447 ms) |
| `port`, 16 | 100,000 | 11,438 (204 ms) | 16,662 (150 ms) |
| | 200,000 | 25,389 (167 ms) | 24,228 (219 ms) |
| | 400,000 | Not sustained: 248,000 a second (4.5 s) | 32,720 (491 ms) |

So 0.6.0 carries more than 0.5.0 on both, and the loss seems to be older.

## Commands

`ways.sh` runs both releases at once, on 16 cores each, and swaps the halves with each seed. The commands have four of those cores, with a node for the exports.
The fleet is ten minutes of `day` at scale 0.005. The exports are of its largest operator: 1.2M positions, 40,000 alerts and 24,000 visits. Both releases printed the same numbers of lines.
Each cell has the seconds of the three runs, whose waits were 238, 9 and 226 s.

| What | 0.5.0 | 0.6.0 |
|---|---|---|
| `--version`, five times | 6.37, 4.56, 5.43 | 6.80, 4.82, 5.69 |
| `replay` | 23.1, 12.8, 15.4 | 22.7, 12.8, 14.6 |
| Its CPU | 54.6, 41.6, 48.7 | 54.8, 41.3, 45.7 |
| `zones import` | 11.0, 7.0, 8.3 | 9.7, 7.2, 7.6 |
| The node's CPU during `send --wait` | 48.7, 41.4, 49.8 | 33.9, 30.3, 33.3 |
| `positions` | 8.44, 4.37, 5.37 | 7.29, 3.76, 3.75 |
| `positions` again | 3.72, 3.37, 3.81 | 3.65, 3.15, 2.90 |
| `alerts` | 1.30, 1.14, 1.38 | 1.48, 1.55, 1.35 |
| `alerts` again | 1.08, 1.07, 1.23 | 1.24, 1.22, 1.19 |
| `visits` | 1.34, 1.37, 1.26 | 1.17, 1.32, 1.31 |
| `visits` again | 0.97, 0.96, 1.13 | 1.37, 1.05, 1.04 |

`replay` is no worse, but the engine's gain does not show in it. A command starts about 5% more slowly, in every pair.
The exports of alerts and visits are too small to say much, since the command's start is most of their time. But the first export of alerts took the node 0.8 CPU-seconds in every run, against 0.2 to 0.4.

## HTTP

Three nodes and the generator share six cores, for 30 s after 60 s of warm-up. Figures are positions per CPU-second, the compiler included, with the alerts' p99 in brackets.

| Way | Seed | 0.5.0 | 0.6.0 |
|---|---|---|---|
| One position a request, 8,000 a second on 4,000 connections | 9311 | No figure | 6,548 (527 ms), not sustained |
| | 9312 | 4,477 (421 ms) | 6,975 (523 ms) |
| | 9313 | 3,765 (429 ms) | 5,434 (535 ms) |
| NDJSON batches, 80,000 a second | 9314 | 24,886 (351 ms) | 47,790 (243 ms) |

Single positions cost a third less, and their p99 is 100 ms worse, as [the longer turn](fewer-entries.md) had shown before.

My limit of 190 s was too short. It ended one run of single positions, and all six of NDJSON with seeds 9311 to 9313, while they waited for their last alerts. They are unchecked, and so have no figure.
Their last progress lines showed 39,385, 47,026 and 43,154 for 0.5.0, and 57,974, 64,434 and 52,617 for 0.6.0, so the gain on warm nodes may be nearer 1.4 than 1.9.
Seed 9314 ran afterwards with a longer limit, beside the two runs of `day`'s files above. The script's limit is now 260 s.
