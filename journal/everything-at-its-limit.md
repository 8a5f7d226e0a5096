# Each kind of load at its limit

No operator may kill a node or slow another. So one operator brought each of these loads to a node of 1,200 MB on one or two cores, while a second raised four alerts a second.
The node was then killed and started again. No node died, and each came back. Each row is one run on a busy machine.

| Load | What the operator met | Live heap, MB | The other's p99 |
|---|---|---|---|
| 400,000 job zones of 100 devices each, and then those 400 devices in one batch | The batch was refused for `memory`. In batches of 20, 60 devices got in | 431 | 3.7 s |
| New devices until they were refused, and then a compaction | `memory`, at 880,000 | 395 | 0.7 s |
| A gap in every device | `memory`, at 220,000 | 460 | 0.8 s |
| A late position for each of 180,000 devices | `memory`, before all had their gaps. No review was due, so this hardly tried dossiers | 473 | 2.4 s |
| 20M held positions, a tenth of the limit | Nothing | 226 | 0.5 s |
| 10M imported positions, 12 recomputations of them, and 1,010 erasures | The third recomputation and the 1,001st erasure were refused | 240 | 0.1 s |
| 3,000 slow readers of 300,000 alerts, on three nodes of one core | 1,261 got a 429, and 126 a 503 | 51 | 1.3 s |
| The same on one such node | 1,409 got a 429, and 78 a 503 | 139 | 3.1 s |
| Three gateways that count for the same 20,000 devices, for 210 s, with a heap of 512 MB | `memory`, for most posts | 268 | 3.2 s |

Slow readers had taken the other's p99 to 7.4 s under 0.4.0, with another script. Nothing was changed for their sake, and that script was not run again.

In the last row the live heap grew from 186 MB while the charge stayed near 105 MB. Two thirds of that growth was byte arrays, which fits the unfinished segments, and those are bounded.
The run was too short to show it level off.
