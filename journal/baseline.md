# The baseline, and what changed after it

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
