# The baseline, and what changed after it

Subject: Measurements. Status: a record of runs.

The baseline is commit ac7d4c6, tagged `baseline`. Later commits are compared with it alternately, three runs each, on an otherwise idle
32-core AMD EPYC virtual machine. Figures are median (lowest to highest).

## At a tenth of full scale

`waypost bench W --scale 0.1 --seed 70921 --warm-up 25s --duration 20s`, with `day` and `port` side by side: 80,000 positions/s each. The promises held in all twelve runs.

| | `day`, ac7d4c6 | `day`, da03e71 | `port`, ac7d4c6 | `port`, da03e71 |
|---|---|---|---|---|
| Positions per CPU-second | 34,542 (32,602 to 36,437) | 38,439 (35,017 to 40,142) | 33,939 (31,105 to 35,697) | 37,322 (35,544 to 38,301) |
| Cores | 2.33 (2.21 to 2.47) | 2.09 (2.00 to 2.30) | 2.39 (2.27 to 2.61) | 2.18 (2.12 to 2.28) |
| p50, ms | 31 (31 to 32) | 65 (65 to 66) | 31 (30 to 32) | 66 (64 to 68) |
| p99 with no gap awaited, ms | 57 (56 to 57) | 116 (115 to 116) | 56 (55 to 57) | 116 (114 to 117) |
| p99 over all, ms | 3,023 | 3,023 | 3,023 | 3,023 |

CPU fell by about a tenth. The later commit won every pair of runs, but the ranges overlap and the gain is about as large as they are.
Latency doubled, which is the price of [logging one entry every 100 ms](entry-cost.md).

`port` costs nearly the same as `day` here, and both are far below the figures at higher rates. At this scale the benchmark measures the fixed cost of
entries more than the judging.

## On the peers' files

`waypost bench --files DIR --rate N --warm-up 30s --duration 15s`, seed 64007, with both clusters and a Flink job sharing the machine. Each run in order:

| | ac7d4c6 | 6e20c4b |
|---|---|---|
| `day` at 2M/s, per CPU-second | 159,070 (not sustained); 170,892; 172,963 | 214,476; 192,786; 189,167 |
| Its p99, ms | 2,399; 425; 491 | 254; 463; 391 |
| `port` at 400,000/s | Promise 5 broken three times | Broken; 32,929 (not sustained); broken |
| Its p99, s | 41; 29; 27 | 6.3; 4.4; 5.2 |

`day` gained 13% by the medians, and the ranges do not overlap. The rate for `port` was a wrong guess: one earlier run had held it with a p99 of 291 ms, and
here neither commit did.

## Resting followers and the whole path: cd7dcc6

Seed 730291, on a quiet machine. The commits took turns, and each turn ran these:

| What | Command | When |
|---|---|---|
| `day`, ac7d4c6 | `waypost bench --files DAY --rate 2000000 --warm-up 30s --duration 20s` | From the start |
| `day`, cd7dcc6 | The same with `--rate 4000000,5000000`, which is 20 s at each | From the start |
| `port`, ac7d4c6 | `waypost bench --files PORT --rate 200000 --warm-up 30s --duration 20s` | Once `day`'s load ends. Its checking overlaps this warm-up |
| `port`, cd7dcc6 | The same with `--rate 700000 --reader-per-shard` | The same |
| Engines | `waypost bench --files DIR --engine`, and `comparisons/run kernel DIR s2` | All from the start. S2 on `day` only in cd7dcc6's turns |
| Flink + Kafka | `KERNEL=jts-simple comparisons/run flink-kafka DIR 2 2` | `day` from the start, then `port` in cd7dcc6's turns |

Clusters had `WAYPOST_JAVA_OPTS=-Xmx10g`, and engines `-Xms12g -Xmx12g -XX:+UseTransparentHugePages`. No run broke a promise.
Figures are positions per CPU-second, with the p99 in brackets. Each run in order:

| | 1: ac7d4c6 | 2: cd7dcc6 | 3: ac7d4c6 | 4: cd7dcc6 | 5: ac7d4c6 | 6: cd7dcc6 |
|---|---|---|---|---|---|---|
| `day` at 2M/s | 193,773 (124 ms) | | 200,467 (209 ms) | | 177,077 (257 ms) | |
| `day` at 4M/s | | 554,251 (189 ms) | | 542,667 (194 ms) | | 508,659 (207 ms) |
| `day` at 5M/s | | 457,722 (647 ms) | | 455,763 (683 ms), not sustained: 4.97M/s | | 438,138 (1,159 ms), not sustained: 4.79M/s |
| Flink + Kafka, `day` | 80,665 | 86,289 | 98,756 | 79,853 | 91,449 | 63,816 |
| `port` at 200,000/s | 29,518 (246 ms) | | 28,975 (285 ms) | | 29,145 (257 ms) | |
| `port` at 700,000/s | | 103,773 (164 ms) | | 100,165 (166 ms) | | 89,776 (225 ms) |
| Flink + Kafka, `port` | | 3,384 | | 3,160 | | 4,077 |
| Engine, `day` | 1,675,042 | 1,992,032 | 1,960,784 | 2,136,752 | 1,773,050 | 1,960,784 |
| S2, `day` | | 300,752 | | 302,024 | | 239,751 |
| Engine, `port` | 156,250 | 263,158 | 178,571 | 338,983 | 151,515 | 333,333 |
| S2, `port` | 39,604 | 37,037 | 37,665 | 34,305 | 31,898 | 40,404 |

At the highest rate that each run held, `day` gave 508,659 (457,722 to 542,667) against 193,773 (177,077 to 200,467), or 2.6 times. `port` gave 100,165
(89,776 to 103,773) against 29,145 (28,975 to 29,518), or 3.4 times. The commits ran at different rates, and a higher rate spreads the fixed costs, so these are not
ratios of cost at equal load. We did not search for the baseline's highest rates.

The medians are 6.1 times Flink's 83,477 on `day`, and 30 times its 3,384 on `port`. But Flink was slower here than in earlier runs, which gave about 100,000 and up to 6,000.
Against those, the ratios are 5.1 and 17. The engine alone is 6.6 times S2 on `day` and 8.9 times on `port`.

5M/s cost more for each position than 4M/s in all three runs. We did not profile why. It came later in the run, when the laps had left more devices behind.
In run 6 the virtual CPUs waited 116 s for the host, against 10 to 22 s in the others.

A rehearsal (273aa81, seed 5513) did not carry `day` at 6M/s, and broke promise 5 with a p99 of 12.5 s. It held `port` at 700,000/s with 106,208, beside Flink's 5,058.

### Latency, faults and ways in

cd7dcc6 alone, on a quiet machine. The clusters of one turn ran side by side, with heaps of 10 GB in pairs, and 8 GB in turn 3 and for `pipelined`. No run broke a promise.

- Fleet: `waypost bench day --scale 0.1 --rate 800000 --seed N --warm-up 35s --duration 35s`, where N is 730300 plus the turn.
- Files: `waypost bench --files DAY --rate 1000000 --warm-up 35s --duration 20s`, on files of seed 730292.
- Pipelined: `waypost bench day --scale 0.05 --seed 730304 --rate 200000 --via pipelined --connections 1500 --warm-up 35s --duration 20s`.

Times are in ms, and of alerts that awaited no gap, except in the last column.

| Turn | Run | Per CPU-second | p50 | p99 | Worst 10 s | Slowest | p99 over all |
|---|---|---|---|---|---|---|---|
| 1 | Fleet | 339,846 | 75 | 128 | 129 | 157 | 2,591 |
| 1 | Fleet, `--fault kill` | 224,380 | 75 | 867 | 1,191 | 1,679 | 2,591 |
| 2 | Fleet, `--fault pause` | 268,571 | 76 | 1,247 | 1,503 | 1,839 | 2,607 |
| 2 | Fleet, `--fault cut` | 261,536 | 78 | 1,695 | 1,959 | 2,143 | 2,623 |
| 3 | Files | 317,512 | 95 | 169 | 176 | 193 | 169 |
| 3 | Files, `--via ndjson` | 243,112 | 125 | 200 | 219 | 289 | 200 |
| 3 | Files, `--node-arg=--rest=never` | 222,844 | 93 | 163 | 166 | 185 | 163 |
| 4 | Fleet | 362,464 | 70 | 125 | 131 | 180 | 2,575 |
| 4 | Pipelined | 53,467 | 154 | 214 | 216 | 244 | 2,175 |
| 5 | Fleet, `--fault kill` | 240,842 | 74 | 501 | 1,271 | 1,839 | 2,591 |
| 5 | Fleet, `--fault pause` | 245,849 | 76 | 679 | 1,471 | 2,207 | 2,607 |

Every run with a fault carried the full rate but reports `sustained=0`; each had a 10 s window with a p99 over 1 s. The slowest alert of a cold start took 3.5 to 7.8 s.

We had planned three runs of each, four clusters at a time. A rehearsal of that (273aa81, seed 5522, 6 GB heaps) collapsed, most likely because four clusters and their generators
are too much for 32 cores. The calm run broke promise 5 with a p99 of 50 s, `kill` did not end in time, and the slowest alerts of `pause` and `cut` took 30 and 47 s. In pairs there was time for only one or two runs of each.

Overloaded on purpose on five busy cores (273aa81), `--via single` and `--via pipelined` broke promise 5, with a p99 of 162 and 53 s. Promises 1 to 4 held.
The first, 160 s behind, scored 3.40 wrong visits per 10,000, mostly splits, and the second 0.81.
