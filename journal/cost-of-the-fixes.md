# What the fixes of 0.3.0 cost

Subject: Measurements. Status: a record of runs.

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

## A failover

`waypost bench day --scale 0.25 --fault kill --warm-up 45s --duration 45s --seed N --timeline FILE` sends 201,000 positions a second to three local nodes. One is killed at 60 s, and started at 75 s.
The build of 0.3.0 is a43e3021, which lacks the last few fixes. The machines were quiet virtual ones of 32 cores (AMD EPYC), and there was no warm-up run.

We planned three runs of each build in turns, on machine A. **Our limit of 215 s a run was too short**, and stopped four of the six, among them all three of a43e3021. What was left of the budget
paid for two more of a43e3021, on machine B, with a limit of 262 s. We took the two seeds on which 0.2.0 had run to its end. So the builds' finished runs were not in turns.

The runs are in the order in which they were made. Times are in ms, and of alerts that awaited no gap unless the column says otherwise. Promise 5 does not apply to a run with a fault.

| Machine | Build | Seed | The run | Promises 1 to 4 | **Slowest** | p99 | p99 over all | Slowest that awaited a gap | Per CPU-second | Wrong per 10,000 |
|---|---|---|---|---|---|---|---|---|---|---|
| A | 0.2.0 | 99401 | 209 s | Held | **1,791** | 819 | 1,703 | 5,599 | 58,561 | 0.02 |
| A | a43e3021 | 99401 | Stopped while it waited for the last alerts | Not checked | | | | | | |
| A | 0.2.0 | 99402 | Stopped after it had printed its figures | Held | **1,871** | 1,143 | Not kept | 5,727 | 54,376 | 0.01 |
| A | a43e3021 | 99402 | Stopped while it checked the alerts | Not checked | | | | | | |
| A | 0.2.0 | 99403 | 211 s | Held | **2,223** | 1,263 | 2,159 | 5,919 | 48,274 | 0.08 |
| A | a43e3021 | 99403 | Stopped while it checked the alerts | Not checked | | | | | | |
| B | a43e3021 | 99401 | 233 s | Held | **1,879** | 1,623 | 1,823 | 5,535 | 48,575 | 0.00 |
| B | a43e3021 | 99403 | 214 s | Held | **2,143** | 1,871 | 3,023 | 5,919 | 46,621 | 0.04 |

In the third row we kept only the start of the last line. The slowest alert is from the timeline, and the promises held because a run that breaks one prints no figures.
The three stopped runs of a43e3021 carried the full rate through the kill. Their progress lines gave a p99 of 1,591, 1,407 and 1,711 ms from 55 to 65 s, where those of its finished runs gave 1,703 and 1,943 ms.

- **The slowest alert did not change measurably:** 1.9 and 2.1 s, against 1.8 to 2.2 s. In every run with a timeline it was due at the kill. Before it the slowest took 129 to 135 ms, and after the node's return 232 to 389 ms.
- **p99 was higher in both runs,** by 0.8 and 0.6 s, so more alerts took nearly as long as the slowest. Two runs on another machine cannot tell whether the fixes are the cause. The same goes for the CPU, of which a position took 21 and 4% more.
- The kill falls in a burst: the ten seconds around it have 13,000 alerts a second, and the others about 5,000. So p99 is probably higher here than with a kill at another time.
- A run of a43e3021 lasts longer: on machine A all three were still at work when 0.2.0 had printed its figures. On B it waited 91 and 83 s for the last alerts. We did not time that wait for 0.2.0.
- This is a quarter of the full load, with cores to spare. It does not replace the 4.2 s that 0.2.0 took at scale 1 on machines of 4 cores ([credit.md](credit.md)).
