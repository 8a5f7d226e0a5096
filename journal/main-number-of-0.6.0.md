# The main number after the first rebuild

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
