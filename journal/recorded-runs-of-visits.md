# Recorded runs of visits, corrections and erasures

Subject: Visits and recomputing. Status: a record of runs.

A recording load test, written by a model that wrote none of the product, drives 19 operators with 30 devices each through faults. It then checks what was sent and read against the promises.
On 0.5.0 it failed in every run. This is each run since, and what each failure turned out to be. All nodes of a run shared six cores. Retention means 200 s of it, over 300 s of load.

| Seed | Code | Nodes | Retention | Failed checks |
|---|---|---|---|---|
| 5707 | 0.5.0 | 5 | Yes | 14 noisy devices with moved exits. 8 failures of devices with no `seq` that were not reviewed. 2 ended stays named as going on |
| 6301 | With exact replays | 3 | No | One visit with 0.1 s unobserved. One error in a node's log |
| 6302 | With saved filter states, which the node did not yet ask for | 3 | Yes | 5 noisy devices with exits 1 or 2 s out. 85 stretches wrongly blamed on retention |
| 6303 | 8da3b332 | 5 | Yes | 50 of 83 erasures not done. 4 visits with 0.2 to 6 s unobserved. 1 guess of a recomputation blamed on retention |
| 6304 | 591b82b1, and the fix of erasures | 5 | Yes | One passing warning that printed the name of an exception |
| 6305 | cd977623 | 3 | Yes | 4 imported stays named as begun before what is kept |
| 6306 | cd977623 | 3 | No | Stopped after two minutes to free the machine, and not checked |

So no run has yet passed every check. Other tests ran on the same cores during parts of the last three runs, and the machine was heavily loaded throughout.
Only runs with no retention compare `replay` of the exports with the cluster. In 6301 it agreed for every device.

## What they found

| Sign | Cause | Fix |
|---|---|---|
| 0.1 s unobserved in a stay with no gap left | A job zone began 0.1 s before the end of a gap. Reviews passed over any difference up to 0.2 s as rounding | None at all now differs from some. `UnobservedMomentTest` |
| Ratis logged an error as a node was stopped | An append passed the check that its replica was open, and the replica was closed before Ratis took it | Closing waits for the call under way. The window is microseconds wide, and no test forces it |
| Recomputations blamed retention for strict and imported tracks | The merge for cold filters took a visit that an earlier job had corrected for one that its runs misjudge | Such tracks have no filter to lack, and are not merged. `ApplyingTest` |
| Reviews named stretches that were still kept | A review left out the oldest minute, in case a clock was ahead, although retention notes the latest time that it drops | The slack is only as long as that device's clock is ahead. `OldestKeptMinuteTest` |
| Erasures did not end | [Followers kept one another busy](bugs/erasures-never-end-on-slow-disks.md) | A clean replica stays clean |
| A warning printed `TimeoutException` | The control group had no quorum for a moment, and that exception has no message | It is said in words |
| Imported stays were named as begun before what is kept | Such a stay begins at the first kept position, and its published version ends before the period. `Splice.agreedBy` goes back to the stay's start, past the moments at which both sides were inside. The check also looks for a cut in the visits, when only positions had been dropped | `Splice.reachingBack` goes to the last moment at which both were inside. Only recomputations use it. `ApplyingTest` shows it, and the recorded run has not been repeated |
| The 4 visits and the guess of 6303 | Two were job zones that expired in a gap before its first late position. Two were open stays that began before the kept track. The guess was a noisy device's | They did not show in 6304 or 6305, and these runs prove no fix |
| Visits kept their `unobserved_s` | In seed 5707, devices with no `seq` that sent late positions every minute, and had no correction. No such device failed once reviews stopped waiting for those | See [the reviews](correcting-visits.md) |

## What was seen once on 0.5.0, and not again

The records of these three were not kept, so none has a proven cause.

| Sign | What was tried | Likeliest cause |
|---|---|---|
| A silence in calm raised no `silent` | The same seed on 0.5.0 did not show it | Once waits have stood for 1 s, a device gets its interval and 10 s more. Saves in that run took up to 1.2 s |
| A device counted as waiting, and showed no wait | A check after every tick, through the engine's tests, found no such device but a retired one during its look-up | 0.5.0 counted a device twice if it also awaited a review. A review alone counts too, and shows on no page |
| A preview counted 301 changes for 300 vans | 42 previews of 300 vans on 0.5.0, a third of them while the vans drove off, gave at most 300 of each kind. No path counts a device twice | Unknown |
