# What the fixes of 0.3.0 cost

Release 0.3.0 only fixes bugs, and a fix was kept even if it cost speed. This entry compares the sum of them with release 0.2.0 (75d04ff). Nothing was tuned.

## The main number

`waypost bench day --scale 1 --warm-up 60s --duration 90s --seed N`, on a quiet machine of 32 cores, with the two builds in turns. The build of 0.3.0 is e226a5e2,
**an earlier one than the release**: it lacks about 35 later fixes, whose cost is not in these figures.

| Seed | Per CPU-second: 0.2.0 | e226a5e2 | p99 over all alerts, s: 0.2.0 | e226a5e2 | Wrong visits per 10,000: 0.2.0 | e226a5e2 |
|---|---|---|---|---|---|---|
| 99301 | 244,191 | 239,464 | 1.4 | 2.7 | 0.06 | 0.02 |
| 99302 | 251,869 | 225,187 | 1.4 | 3.0 | 0.09 | 0.05 |
| 99303 | 258,697 | 234,821 | 1.4 | 1.6 | 0.06 | 0.03 |

- The median fell by 7%, from 251,869 to 234,821, and the ranges do not overlap. Seed by seed the loss is 2, 11 and 9%.
- The p99 of alerts that awaited no gap did not change: 126 to 128 ms, against 124 to 132 ms. With those that did await one, it was higher in every run, and about double in two.
- Wrong visits are about half as many.
- We did not profile, so we do not know which fixes cost the CPU or lengthen the waits.

0.2.0 gave [1.41 times](main-number.md) as much as 0.1.0, on other seeds. The 1.3 times in the manual is the product of the two ratios, and not a measurement.
