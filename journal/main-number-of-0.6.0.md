# The main number of 0.6.0

Subject: Measurements. Status: a record of runs.

Release 0.5.0 (877f297a) and 18c6372d took turns on a machine of 32 cores that ran nothing else, though its host had other tenants.
Each run was `waypost bench day --scale 1 --seed N --warm-up 60s --duration 90s`, with each build's own launcher. All promises held in all six.
"Wait" is how long the machine's cores together waited for the host's.

| Seed | Build | Positions per CPU-second | Cores | p99, ms | Worst 10 s p99, ms | Slowest alert while warming up | Wrong visits per 10,000 | Wait |
|---|---|---|---|---|---|---|---|---|
| 7204 | 0.5.0 | 138,782 | 5.79 | 232 | 391 | 12.4 s | 0.03 | 65 s |
| 7204 | New | 200,996 | 4.00 | 190 | 195 | 1.4 s | 0.03 | 533 s |
| 7205 | 0.5.0 | 134,295 | 5.99 | 329 | 451 | 8.9 s | 0.04 | 1,270 s |
| 7205 | New | 194,932 | 4.12 | 190 | 193 | 12.0 s | 0.04 | 62 s |
| 7206 | 0.5.0 | 177,605 | 4.52 | 193 | 202 | 2.2 s | 0.04 | 8 s |
| 7206 | New | 192,207 | 4.18 | 191 | 196 | **51.2 s** | 0.04 | 21 s |

**The goal of twice 0.5.0 is missed.** The medians' ratio is 1.40, and every new run beats every old one. But the pairs give 1.45, 1.45 and 1.08, and the last had the quietest host.
Against the median of 154,128 that 0.5.0 had [on other seeds](cost-of-the-fixes-of-0.6.0.md), the ratio is 1.26.

The wrong guess was that [the profile's](where-the-time-goes.md) factor of two would show here. Much of it came from small heaps, on which the old build spilled its devices' pasts and collected all the time. These runs have large heaps.
The new build also does better there, with 231,000 on three nodes of four cores, than here, where each node sees all 32 cores. That is another machine, so the cause is not shown, but threads that are sized by the cores are the first thing to look at.

## The alert of 51 s

I first took it for a cold start. But seed 7206 gave the very same 51,199 ms on another machine, with 17d50a04, while the cold first seconds took 2.0 s at most.
It is one group of alerts, whose deciding position was due in second 53, and that second's p99 was 174 ms. So one device's positions make the engine wait, where 0.5.0 did not.
That fits a gap which is given an outage's 60 s in place of 3 s, but the device and the rule are not yet known. To find the device, have `AlertTimer.timePosition` print any prompt alert that takes over 10 s.
The 12 s of seed 7205 may be of the same kind, or the host's.

[It was a late first position](bugs/late-first-position-begins-a-count.md), taken for a restart, and is fixed.

It was later traced to a late first position that was taken for a restart of the counter, and fixed.

## Two more comparisons

The method is the same. Build d4d451e1 is nearly the one above. Build d52fccf8 has [six shards and a longer turn](fewer-entries.md), [vector lanes](vector-lanes.md), [cheaper chores and captures](history-and-captures-again.md) and [a heap that never shrinks](settings-of-the-jvm.md).
All promises held in all twelve runs, and both builds of each pair had the same 0.02 to 0.05 wrong visits in 10,000.

| Seed | Build | Positions per CPU-second | Cores | p99, ms | Worst 10 s p99, ms | Slowest alert while warming up | Wait |
|---|---|---|---|---|---|---|---|
| 7207 | 0.5.0 | 142,588 | 5.64 | 214 | 252 | 7.1 s | 5 s |
| 7207 | d4d451e1 | 201,626 | 3.99 | 189 | 192 | 2.4 s | 4 s |
| 7208 | 0.5.0 | 112,539, not sustained | 7.15 | 1,687 | 2,767 | 10.0 s | 672 s |
| 7208 | d4d451e1 | 181,690 | 4.43 | 225 | 251 | 3.2 s | 120 s |
| 7209 | 0.5.0 | 155,674 | 5.16 | 201 | 227 | 2.8 s | 67 s |
| 7209 | d4d451e1 | 183,149 | 4.39 | 199 | 250 | 7.7 s | 115 s |
| 7301 | 0.5.0 | 151,583 | 5.30 | 211 | 281 | 8.4 s | 1,361 s |
| 7301 | **d52fccf8** | 265,164 | 3.03 | 226 | 245 | 1.8 s | 81 s |
| 7302 | 0.5.0 | 186,138 | 4.32 | 189 | 202 | 2.5 s | 25 s |
| 7302 | **d52fccf8** | 261,965 | 3.07 | 225 | 273 | 1.9 s | 6 s |
| 7303 | 0.5.0 | 178,936 | 4.49 | 193 | 207 | 2.5 s | 8 s |
| 7303 | **d52fccf8** | 270,924 | 2.97 | 223 | 285 | 1.3 s | 131 s |

**The last build carries 1.48 times as much as 0.5.0, so the goal of twice is missed.** The pairs give 1.75, 1.41 and 1.51, and the first of them had a disturbed host. The build before gave 1.28, on a machine where 0.5.0 was slower.
A position takes 3,770 ns, and twice 0.5.0 on this machine is 2,790. [The profile](where-the-time-goes.md) has each part against its budget.

Some of the gain is bought with latency: the median alert takes 133 ms where 0.5.0 takes 110, and the p99 is 225 ms against 193.

## Against the first version

Build d286aea4 took turns with `baseline` (ac7d4c6), by the same method. Each ran its own generator and checker, and both counted the same lingers, brief passes and grazes in the truth. All promises held in all six runs.

| Seed | Build | Positions per CPU-second | Cores | p50, ms | p99, ms | Worst 10 s p99, ms | Slowest alert while warming up | Wrong visits per 10,000 | Wait |
|---|---|---|---|---|---|---|---|---|---|
| 9301 | `baseline` | 111,024 | 7.24 | 43 | 361 | 603 | 13.5 s | 0.54 | 6 s |
| 9301 | d286aea4 | 249,436 | 3.23 | 135 | 231 | 273 | 1.8 s | 0.06 | 16 s |
| 9302 | `baseline` | 85,350 | 9.40 | 66 | 389 | 503 | 17.3 s | 0.56 | 1,319 s |
| 9302 | d286aea4 | 227,206 | 3.54 | 139 | 241 | 257 | 2.0 s | 0.04 | 270 s |
| 9303 | `baseline` | 110,105 | 7.30 | 45 | 303 | 481 | 10.0 s | 0.59 | 354 s |
| 9303 | d286aea4 | 235,250 | 3.42 | 138 | 235 | 283 | 3.1 s | 0.07 | 125 s |

**The medians' ratio is 2.14.** The pairs give 2.25, 2.66 and 2.14, and the second had a disturbed host.
The first version's median alert is three times as quick. Its p99 with the alerts that waited for a gap is 0.6 to 0.8 s, against 3.4 s.

## At the freeze

Build 9c00d738 took turns with 0.5.0, by the same method. Three fixes of the engine came after it (431b29a2, e05c66f6 and 933271e3), whose cost was not measured here.

| Seed | Build | Positions per CPU-second | Cores | p50, ms | p99, ms | Worst 10 s p99, ms | Slowest alert while warming up | Wrong visits per 10,000 | Wait |
|---|---|---|---|---|---|---|---|---|---|
| 9321 | 0.5.0 | 159,077 | 5.05 | 112 | 201 | 231 | 7.3 s | 0.02 | 18 s |
| 9321 | 9c00d738 | 250,324 | 3.21 | 134 | 225 | 240 | 1.4 s | 0.02 | 40 s |
| 9322 | 0.5.0 | 154,717 | 5.20 | 115 | 198 | 206 | 2.5 s | 0.05 | 6 s |
| 9322 | 9c00d738 | 238,170 | 3.38 | 136 | 229 | 279 | 4.6 s | 0.05 | 275 s |
| 9323 | 0.5.0 | No figure: it broke promise 5 | 9.54 | | 5,407 | | | 0.03 | 4,302 s |
| 9323 | 9c00d738 | 187,716 | 4.28 | 167 | 283 | 319 | 14.5 s | 0.03 | 3,073 s |

**The medians are 238,000 and 157,000, which is 1.52 times, so the goal of twice is missed.** The two whole pairs give 1.57 and 1.54. A position takes 4,200 ns, and twice 0.5.0 on this machine is 3,190.
The host was very busy during the third pair, and it was not repeated, so 0.5.0 has only two figures. The new build kept its promises there, but its p99 was over the target of 250 ms.
Both builds are about a tenth slower than with seeds 7301 to 7303, on another machine. The ratio has moved by less than the runs differ.
