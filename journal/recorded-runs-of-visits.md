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
| 6311 | 1c6b65fe | 5 | Yes | One noisy device's exit was a second late. One ended stay named as going on |
| 6312 | 1c6b65fe | 3 | Yes | One sound clock named twice as set back. One stay named as going on, which the checker could not see |
| 6313 | With the fixes for 6311 | 3 | No | One exit missing |
| 6314 | With those for 6312 and 6313 | 5 | Yes | **None** |
| 6315 | With a third run for strict operators too | 3 | Yes | Three ended stays named together with one that went on |
| 6316 | As 6315 | 3 | No | **None** |
| 6317 | 9e5f68cc | 3 | Yes | One preview named a stay that a newer edit had just ended |
| 6318 | With the fix for 6317 | 3 | Yes | **None** |

So three seeds have held, each on another build, and no seed was run twice. Builds and other tests shared the cores during parts of every run from 6303 on.
Only runs with no retention compare `replay` of the exports with the cluster. In 6301, 6313 and 6316 it agreed for every device.
The last wrong visit was in 6313. The two failures since then were needless names. The checker's blind spot of 6312 can still fail a run.

## On slices and saves

These had six cores of their own. The checker still passes `--rest`, so a wrapper round the launcher left that out. No seed was run twice.

| Seed | Code | Nodes | Retention | Failed checks |
|---|---|---|---|---|
| 7101 | 7a82fd73 | 5 | Yes | **None** |
| 7102 | 7a82fd73 | 3 | Yes | One removal announced twice, which was [a visit listed twice](bugs/moved-visit-is-listed-twice.md) |
| 7103 | 7a82fd73 | 3 | No | **None**. `replay` of the exports agreed for all 120 devices that are compared |
| 7104 | With the fix for 7102 | 3 | Yes | One stay named as going on |

In 7104 a job began at 91.9 s. The device's published exit was at 90.9 s, and applying later moved it to 92.9 s, as the late positions widened its margin. So the stay that would change was indeed going on.
The checker's model has no exit margins, and had the device outside in both. That was a false alarm, as the next part shows.
Seeds 7102 and 7104 ended before any compaction, and 7101 had one. Whether the horizon's wait for late visits or the many faults put those off was not looked into.

The six scripts of wrong visits and the ten of wrong alerts were right on 7a82fd73.

## Before the release

No seed was run twice. Every verdict is that of the unchanged checks. Builds and tests shared the six cores of the runs up to 9106. The later runs had theirs alone, on a busy machine. Five nodes took up to 62 s to be healthy after a fault in 9102, and still 51 s in 9107.

| Seed | Code | Nodes | Retention | Failed checks |
|---|---|---|---|---|
| 9101 | d286aea4 | 3 | Yes | **None** |
| 9102 | d286aea4 | 5 | Yes | Four visits of three devices kept their `unobserved_s`. A silence in calm raised no `silent`. Two replicas were deleted unread |
| 9103 | d286aea4 | 3 | No | **None**. `replay` agreed for all 120 devices |
| 9104 | d286aea4 | 3 | Yes | One stay named as going on |
| 9105 | d286aea4 | 5 | Yes | A silence in calm raised no `silent` |
| 9121 | 40bcc2e5 | 1 | No | **None**. It had no faults, and only 400 noisy devices that are recomputed, in the hope of a case like 7104 |
| 9106 | 40bcc2e5 | 3 | Yes | **None** |
| 9107 | 8967d1a4 | 5 | Yes | **None** |
| 9108 | 8967d1a4 | 3 | Yes | **None** |
| 9109 | 8967d1a4 | 3 | No | **None**. `replay` agreed for all 120 devices |
| 9111 | 0b490346, the release | 5 | Yes | Two visits of one device were not corrected, and its sound clock was named |
| 9112 | 0b490346 | 3 | Yes | **None** |
| 9113 | 0b490346 | 3 | No | **None**. `replay` agreed for all 120 devices |

| Sign | Cause | Outcome |
|---|---|---|
| Visits not corrected, in 9111 | Probably [a retry that passed for a step of the clock](bugs/retry-after-a-minute-passes-for-a-step.md) | Open. So the release has held on two seeds of three |
| Replicas deleted unread, in 9102 | [Each was just starting](bugs/stopped-replica-is-deleted-unread.md) | Fixed |
| `unobserved_s` kept, in 9102 | Two outages in a row kept those backlogs out until they were 140 to 160 s old, of a retention of 200 s. The one correction that followed came 56 s later, by when retention had reached their gaps. Nodes logged reviews that they gave up for retention | Promise 8 excludes that. The record does not show whether just these stretches were named, so the load now saves the names |
| No `silent`, in 9102 and 9105 | The silences lasted 14 and 15 s, with a limit of 10. Saves slowed from 0.2 to 0.7 s in 9105, and took up to 1.2 s in 9102. Once waits have stood for a second in all, a device gets its interval and 10 s more. That is what was guessed for 5707 | Open. The engine sees only that its clock stood, so telling slow saves from a short failover needs a new mark in the log. A false `silent` would be worse |
| A stay named as going on, in 9104 | It was. The job began at 78.5 s, the backlog came at 83.2 s, applying began at 83.6 s, and the engine ended the stay at 85.8 s. Since 0.6.0 an applied job names what applying left, and the checker still goes by the job's start | The checker's fault |
| The same, in 7104 | The checker takes a device to be outside once it is beyond the edge. In 9121, late positions moved 46 of 1,437 exits later, by 1 to 28 s, with the device beyond the edge throughout, and `replay` of the ordered tracks agreed with every visit. A job that begins in such seconds rightly names the stay, and the checker must object | The checker's fault. That run's record is gone, and no job of these runs fell into such seconds |

[A patch](experiments/checker-of-visits-0.6.0.patch) has the checker take the truth of noisy devices from `replay`, and judge an applied job's names by the moments at which it was applied. With it 9104 holds. Nobody else has read it.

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
| An exit a second late, in 6311 | [A job without the past overruled a review](bugs/job-without-the-past-moves-reviewed-exit.md) | It leaves late positions to reviews |
| An ended stay named as going on, in 6311 | The run doubted its last three positions until the silence decided them, and the published exit lay among those. The joint could not reach beyond the last believed position | It may reach the track's end, as far as the live engine has judged. `ApplyingTest` |
| A sound clock named, in 6312 | Two late positions came 2.7 s apart, and nothing after them. They seemed to keep a pace of their own, as a clock does that was set back | Not if the counter puts them in the same gap as their times. With no counter, not if they go on from the row before and are under a minute late. `RecomputingAmidBacklogsTest` |
| A stay named as going on, in 6312 | It was. An earlier job had moved its start back by 20 s, as that job's preview in the record shows. The checker knows open stays only by their alerts, so it took those 20 s for no part of it | None. This is a blind spot of the checker, which nobody else has confirmed |
| An exit missing, in 6313 | [The last review came too soon](bugs/last-review-comes-too-soon.md) | It is made again |
| Ended stays named, in 6315 | Published and true stays took turns, each beginning as the other ended, up to one that went on. So there was no moment of agreement for a joint | Such a hand-over is a joint. `ApplyingTest` |
| A preview named a stay, in 6317 | A revision that was saved 0.2 s after the job began ended the published stay at the last position. The job's own stay went on. Applying, which has later rows, was right | The comparison stops just before such an exit. `ApplyingTest` |
| Visits kept their `unobserved_s` | In seed 5707, devices with no `seq` that sent late positions every minute, and had no correction. No such device failed once reviews stopped waiting for those | See [the reviews](correcting-visits.md) |

Each failure of 6311 and 6313 was played again in seconds, by giving one device's posts and jobs from the record to a `LoneShard` at their recorded moments. That also showed a second wrong exit of the first kind, and a needless guess, which the cluster had happened to miss.

## What was seen once on 0.5.0

The records of these three were not kept, so none has a proven cause.

| Sign | What was tried | Likeliest cause |
|---|---|---|
| A silence in calm raised no `silent` | The same seed on 0.5.0 did not show it. Seeds 9102 and 9105 did | Once waits have stood for 1 s, a device gets its interval and 10 s more. That second is a sum since the last position, so four delays of 0.3 s hide a silence of 14 s, as `VigilTest` shows. Saves in that run took up to 1.2 s. |
| A device counted as waiting, and showed no wait | A check after every tick, through the engine's tests, found no such device but a retired one during its look-up | 0.5.0 counted a device twice if it also awaited a review. A review alone counts too, and shows on no page |
| A preview counted 301 changes for 300 vans | 42 previews of 300 vans on 0.5.0, a third of them while the vans drove off, gave at most 300 of each kind. So did 148 more on 0.5.0, and 134 on d286aea4 gave exactly 300. In each of those the counts equalled the list, and no van had two changes of a kind. Three readings found no path that counts a device twice | Unknown. The counts are of visits, so one van with a second visit would explain it |
