# Each kind of load at its limit

Subject: Waits and overload. Status: current.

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

## Nearer the limits

A second round took the loads that the first had left out or hardly tried. Its node had twelve shards, and was again killed and restarted.

| Load | What the operator met | Live heap, MB | The other's p99 |
|---|---|---|---|
| Held positions, towards the limit of 200M | [The node died](bugs/held-positions-keep-segments-open.md) at 127M | | |
| The same after that fix | `memory`, at 136M | 565 | 0.3 s |
| 60 outages in each of 20,000 devices, [after their fix](pasts-on-disk.md) | Nothing | 344 | 0.6 s |
| Late positions for 320,000 devices, with all their reviews due | Nothing, since [dossiers were not counted](bugs/dossiers-are-not-counted.md) | 815 | 0.8 s |
| The same after that fix, with 215,000 devices and names of 245 bytes | `memory`, at 15,000 reviews | 702 | 0.3 s |
| Job zones for ten trucks each, each with its own end | `memory`, at 1,050,000 | 542 | 4.9 s |
| 20M positions of 200,000 devices with ids of 245 bytes | Nothing | 442 | 1.0 s |
| 1,600 batched webhooks of 100 operators, with the receiver down and 100,000 alerts for each, on one core | Nothing | 777 | **6.9 s, and 7.8 s after the restart** |

## Nodes that 0.4.0 could not start

Each load was given to release 0.4.0 with 1,200 MB, which was then restarted twice, and then upgraded.

| Load | 0.4.0 at both restarts | Healthy after | Read back |
|---|---|---|---|
| Job zones with their own ends | Out of memory | 22 s | All 150,000 acknowledged zones and 80,000 positions |
| 96 batched webhooks with the receiver down | Out of memory | 17 s | All 100,000 positions and 100,000 alerts of the operator that was counted |
| A job zone with 7,300 dated states | Saved nothing for 60 s | 10 s | The zone and all 100 positions |
