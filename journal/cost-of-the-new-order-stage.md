# What the new order stage and corrected visits cost

Subject: Measurements. Status: a record of runs.

The order stage was rebuilt, and reviews, job zones, erasure and watching were added, before any of it had run at scale 1. Timings of the engine alone had suggested a loss of under 10%.
This is `waypost bench day --scale 1 --warm-up 60s --duration 90s`, with release 0.3.0 and commit 13003092 in turns on a quiet machine of 32 cores. Every promise held in every run.

| Seed | 0.3.0, per CPU-second | 13003092 | Slowest alert that awaited no gap, s | Wrong visits per 10,000 |
|---|---|---|---|---|
| 310101 | 236,615 | 168,869 | 0.3 and 60.2 | 0.05 and 0.05 |
| 310102 | 241,268 | 140,704, on a host that was busy | 0.2 and 52.7 | 0.05 and 0.04 |
| 310103 | 227,122 | 166,303 | 0.2 and 60.4 | 0.02 and 0.02 |

By the medians the rate is **0.70 times** that of 0.3.0: 6.0 µs a position, from 4.2. The p99 of alerts went from 126 to 138 ms.

Two guesses were wrong. Small fleets in the engine alone did not predict the cost, and we had no profile of where the other 1.8 µs go. And no small test had shown that a few live positions in a hundred million wait a minute.
