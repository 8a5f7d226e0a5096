# Recorded runs of visits, corrections and erasures

A recording load test, written by a model that wrote none of the product, drives 19 operators with 30 devices each through faults. It then checks what was sent and read against the promises.
On 0.5.0 it failed in every run. This is each run since, and what each failure turned out to be. All nodes of a run shared six cores. Retention means 200 s of it, over 300 s of load.

| Seed | Code | Nodes | Retention | Failed checks |
|---|---|---|---|---|
| 5707 | 0.5.0 | 5 | Yes | 14 noisy devices with moved exits. 8 devices with no `seq` whose reviews had starved. 2 ended stays named as going on |
| 6301 | With exact replays | 3 | No | One visit with 0.1 s unobserved. One error in a node's log |
| 6302 | With saved filter states, which the node did not yet ask for | 3 | Yes | 5 noisy devices with exits 1 or 2 s out. 85 stretches wrongly blamed on retention |

## What they found

| Sign | Cause | Fix |
|---|---|---|
| 0.1 s unobserved in a stay with no gap left | A job zone began 0.1 s before the end of a gap. Reviews passed over any difference up to 0.2 s as rounding | None at all now differs from some. `UnobservedMomentTest` |
| Ratis logged an error as a node was stopped | An append passed the check that its replica was open, and the replica was closed before Ratis took it | Closing waits for the call under way. The window is microseconds wide, and no test forces it |
| Recomputations blamed retention for strict and imported tracks | The merge for cold filters took a visit that an earlier job had corrected for one that its runs misjudge | Such tracks have no filter to lack, and are not merged. `ApplyingTest` |
| Reviews named stretches that were still kept | A review left out the oldest minute, in case a clock was ahead, although retention notes the latest time that it drops | The slack is only as long as that device's clock is ahead. `OldestKeptMinuteTest` |
| Visits kept their `unobserved_s` | In seed 5707, devices with no `seq` that sent late positions every minute, and so were never reviewed | See [the reviews](correcting-visits.md) |

## What was seen once on 0.5.0, and not again

The records of these three were not kept, so none has a proven cause.

| Sign | What was tried | Likeliest cause |
|---|---|---|
| A silence in calm raised no `silent` | The same seed on 0.5.0 did not show it | Once waits have stood for 1 s, a device gets its interval and 10 s more. Saves in that run took up to 1.2 s |
| A device counted as waiting, and showed no wait | A check after every tick, through the engine's tests, found no such device but a retired one during its look-up | 0.5.0 counted a device twice if it also awaited a review. A review alone counts too, and shows on no page |
| A preview counted 301 changes for 300 vans | 42 previews of 300 vans on 0.5.0, a third of them while the vans drove off, gave at most 300 of each kind. No path counts a device twice | Unknown |
