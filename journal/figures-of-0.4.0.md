# The runs behind the figures of 0.4.0

Subject: Measurements. Status: a record of runs.

[Performance](../docs/reference/targets.md) has the results, and [another entry](figures-of-0.2.0-and-0.3.0.md) those of earlier releases. Each section below ran on a fresh virtual machine of 32 AMD EPYC cores and 128 GiB that did nothing else.
Its host had other tenants, though. "Wait" is the time for which its virtual CPUs waited for the host during a run, which is up to 10 s on a quiet host.

## The main number

`waypost bench day --scale 1 --seed N --warm-up 60s --duration 90s` ran on 0.3.0 (3927dfff) and on commit b84791c3 in turns. That commit lacks the last changes before the release, among them [a standby's own checkpoints](a-standby-writes-its-own-devices.md).
The runs are in order, and times are in ms. The promises held in each.

| Seed | Build | Per CPU-second | Cores | p50 | p99 | Worst 10 s | Slowest | p99 over all | Slowest of the warm-up | Wrong per 10,000 | Wait |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 410101 | 0.3.0 | 230,954 | 3.48 | 73 | 127 | 134 | 225 | 3,023 | 2,079 | 0.03 | 10 s |
| 410101 | New | 200,115 | 4.01 | 110 | 193 | 212 | 377 | 3,343 | 2,271 | 0.02 | 8 s |
| 410102 | 0.3.0 | 233,312 | 3.45 | 74 | 127 | 132 | 218 | 3,023 | 2,079 | 0.03 | 9 s |
| 410102 | New | 187,992 | 4.28 | 109 | 190 | 198 | 307 | 3,343 | 2,383 | 0.03 | 7 s |
| 410103 | 0.3.0 | 192,930 | 4.16 | 92 | 209 | 271 | 433 | 3,023 | 2,207 | 0.04 | 497 s |
| 410103 | New | 82,345 | 9.78 | 176 | 2,991 | 4,383 | 6,847 | 3,519 | 21,375 | 0.03 | 2,006 s |

**The ratio of the medians is 0.81, where the target was 2.** The two quiet pairs give 0.87 and 0.81. The last run was not sustained, since its p99 was over 1 s, and its host was very busy. There was no time to repeat that pair.
[The profile](profile-of-the-whole-fleet.md) shows where the time goes.

## Beside Flink with Kafka

This is commit 4e360a2b, on the files of [comparisons/](../comparisons/README.md) with seed 410001. Three nodes and the generator had 22 cores and heaps of up to 16 GB.
`KERNEL=jts-simple comparisons/run flink-kafka DIR 2 2` started at the same time on the other ten. Figures are positions per CPU-second, with the alerts' p99 in brackets.

`waypost bench --files DAY --rate 1200000,2000000,3000000 --warm-up 50s --duration 20s`:

| `day` | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 1.2M a second | 302,992 (209 ms) | 348,787 (163 ms) | 345,148 (152 ms) |
| 2M | 375,301 (183 ms) | 381,113 (173 ms) | 389,132 (162 ms) |
| **3M** | **446,531** (186 ms) | **407,177** (234 ms) | **410,488** (197 ms) |
| Slowest alert of the warm-up | 4.8 s | 3.5 s | 3.7 s |
| Flink with Kafka, in its warm-up pass | 58,551 | 60,205 | 58,813 |
| **Flink with Kafka** | **107,550** | **104,570** | **107,319** |
| Wait | 2 s | 4 s | 8 s |

All three sustained 3M a second and kept promises 1, 2, 3 and 5; the files test no lingers. By the medians that is 3.8 times Flink with Kafka, so the target of 10 is missed.
The rate came to 3M only after 90 s at lower ones, and stayed for 20 s. A start at 3M, which 0.3.0 did not sustain, was not tried.

`waypost bench --files PORT --rate 100000,200000,400000,700000 --warm-up 40s --duration 15s --reader-per-shard`:

| `port` | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 100,000 a second | | 37,239 (123 ms) | |
| 200,000 | | 57,113 (132 ms) | |
| 400,000 | | 69,264 (151 ms) | |
| **700,000** | Stopped at a limit | **61,893** (138 ms) | Stopped at a limit |
| Flink with Kafka, in its warm-up pass | 2,740 | 2,963 | 3,249 |
| **Flink with Kafka** | **5,269** | **4,700** | **4,912** |
| Wait | 18 s | 5 s | 3 s |

Run 2 kept the same promises over 194M alerts, and is 13 times Flink with Kafka. Runs 1 and 3 reached the operator's limit of 100M open pairs in their last seconds, so their alerts were not checked and they give no figure.
My plan was too long: each lap of the files leaves 4,000 trucks behind in about 200 zones each, and it had 125 laps. Their progress lines showed 67,433 and 60,239 for the first 10 s at 700,000.

[Release 0.1.0](figures-of-0.1.0.md) had 509,000 on `day` at higher rates and 100,000 on `port`, in other runs. Flink with Kafka was slower in those, at 83,000 and 3,400.

## Failures at scale 1

This is commit b7369f16. Three nodes had four cores and a heap of 6.5 GB each, and the generator had the other 20 cores. After 90 s of warm-up, each fault came 15 s into a window of 100 s.
One node was killed for 15 s, then one was frozen for 15 s, and then all were killed and started. Three runs were planned, and there was time for one.

The table also has an earlier run of the same kind on another machine, whose wait was not recorded. Times are those of the slowest alert that awaited no gap.

| `day` | Seed 410201 | Seed 410301, commit 4e360a2b |
|---|---|---|
| Wait | 702 s | |
| Loading 20M zones | 180 s | 122 s |
| The warm-up | 29.6 s | 12.5 s |
| A kill; seconds with p99 over 1 s | **12.4 s**; 13 | **2.1 s**; 4 |
| A freeze; likewise | 2.96 s; 2 | 1.5 s; 2 |
| All killed; likewise | 76 s; 86, which is all that were left | Not run |
| Wrong visits per 10,000 | 0.07 | 0.07 |
| Promises 1 to 4 | Held | Held |

**The target of 3 s for a kill was missed in one run of two.** That host was far from quiet. Its nodes used over 10 of their 12 cores for the whole warm-up, and p99 was still 2.6 s from second 90 to 100, just before the kill at 105.
That is the likely cause, but no run separates it from the price of [hand-offs](hand-offs.md). Neither run recorded whether standbys were resting at the fault, and 0.3.0 did not run beside them.
After all were killed, the cluster had not caught up when the load ended 85 s later.

## A storm, a redraw and a kill

This is one run of `all` at scale 1, on the same machine and commit, with seed 410202 and a wait of 125 s. The storm and the redraw came at second 100, the kill at 105, and the live load ended at 190.
The figures of 0.3.0 are from a single earlier run, so the columns give no ratio.

| | Target | b7369f16 | 0.3.0 |
|---|---|---|---|
| Live alerts: p99; worst 10 s; slowest | 1 s; 3 s; 30 s | 14.3 s; 16.8 s; 45 s | 4.0 s; 6.6 s; 165 s |
| Storm drained | 60 s | 258 s | 148 s |
| Redraw: reporting devices at p99; silent ones | 10 s; 20 s | 20.7 s; 105 s | 14 s; 172 s |
| Slowest alert of the warm-up | 10 s | 9.9 s | 53 s |

Every target but the last is missed. Promises 1 to 4 held, with 0.37 wrong visits per 10,000. The slowest reporting device took 58 s, and the storm's last alert came after 382 s.
The nodes took 922,784 positions a second on 10.2 cores, or 90,395 per CPU-second, where 0.2.0 had about 190,000 on separate machines. So a storm seems to cost much more than it did. This run was not profiled.

## Not measured

- The `day` files at 1.2M a second on 11 cores, beside 0.1.0.
- The main number beside `baseline`.
- NDJSON batches, single positions, `replay` and exports.
- Bytes between nodes, which `bench` does not print. [The profile](profile-of-the-whole-fleet.md) has them for commit 4e360a2b.
