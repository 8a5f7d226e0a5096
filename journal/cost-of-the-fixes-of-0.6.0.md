# What the fixes of 0.6.0 cost

Subject: Measurements. Status: a record of runs.

This entry compares commit cd260505, the new build, with release 0.5.0 (877f297a). Three runs of each show no cost beyond the noise. Commits after cd260505 are not in these figures.

`./waypost bench day --scale 1 --seed N --warm-up 60s --duration 90s` ran with the two builds in turns, on a fresh virtual machine of 32 cores (AMD EPYC) and 128 GiB that did nothing else.
The table has every run, in order. "Wait" is the time for which the virtual CPUs waited for their host, which is up to 10 s on a quiet host.

| Seed | Build | Positions per CPU-second | Cores | p99, ms | Worst 10 s p99, ms | Wrong visits per 10,000 | Promises | Wait |
|---|---|---|---|---|---|---|---|---|
| 7101 | 0.5.0 | 160,778 | 5.00 | 208 | 224 | 0.02 | Held | 17 s |
| 7101 | New | 147,577 | 5.45 | 214 | 261 | 0.02 | Held | 51 s |
| 7102 | 0.5.0 | 154,128 | 5.22 | 201 | 223 | 0.03 | Held | 33 s |
| 7102 | New | 155,747 | 5.17 | 200 | 210 | 0.03 | Held | 164 s |
| 7103 | 0.5.0 | 153,417 | 5.24 | 197 | 207 | 0.02 | Held | 269 s |
| 7103 | New | 159,604 | 5.03 | 194 | 200 | 0.02 | Held | 9 s |

| Figure | Median of 0.5.0 (range) | Median of the new build (range) | Ratio |
|---|---|---|---|
| Positions per CPU-second | 154,128 (153,417 to 160,778) | 155,747 (147,577 to 159,604) | 1.01 |
| p99, ms | 201 (197 to 208) | 200 (194 to 214) | 1.00 |
| Wrong visits per 10,000 | 0.02 (0.02 to 0.03) | 0.02 (0.02 to 0.03) | 1.00 |

- Each median of the new build is inside the range of 0.5.0, so the difference counts as neither a gain nor a loss.
- Seed by seed, the new build judged 8% fewer, 1% more and 4% more positions per CPU-second. Its first run is below every run of 0.5.0.
- The host was quiet in only one run, so a cost of a few percent could be hidden.
- Every run sustained about 804,000 positions a second. The p99 over all alerts, with those that waited for a gap, was 3,343 ms in each.
- We did not profile, and this comparison has no failover and no storm.
