# A late visit that ends in a margin waits for its device

Subject: Order and clocks. Status: current.

## The problem

A late backlog is judged by a twin, which stops at the end of the gap. If the truck was then outside a zone but within its exit margin, the twin's visit [was ended there](bugs/rules-late-visit-ends-in-margin.md), since the device itself knew nothing of it and would log no exit.
A truck that then went back in got a second visit, where the track in time has one. That also broke the promise to honour a zone's own `exit_margin_m`. Seed 757 of `SimulationTest` showed it.

[SplitCensus](experiments/SplitCensus.java) plays each seed as it arrives and in time. On seeds 600 to 1,299, 35 pairs had a late visit and more visits than in time.

| Kind | Before | After |
|---|---|---|
| The late visit ended in a margin, and the device then entered by itself | 22 | 1 |
| A `presumed` exit in the outage came first, and the late visit is the rest of that stay | 10 | 8 |
| The surplus visit is not late, and lies elsewhere in the track | 3 | 3 |

The second kind is the [documented guess](../docs/concepts/accuracy.md#what-cannot-be-decided) at a device that goes quiet, and is marked as such. The third needs no late visit at all: 422 other pairs have a surplus because their live positions were judged without the late ones.
So that comparison cannot hold on every seed. Alerts are never rewritten, and reviews correct the visits.

The one that is left of the first kind is seed 1,243. The device's own filter, which lacks the backlog, had a narrower margin than the 107 m of the twin, and was beyond it.

## Options

| Option | Outcome |
|---|---|
| End the visit at once, as before | 22 false exits |
| Log nothing if the device is still in the margin | Not built. A truck that waits at the gate for a minute would lose the alerts of a whole stay |
| Hand the open episode to the device | Not built. It would give the very alerts of the track in time, but a late position must never change present state |
| Keep the twin, and give it each further position | Not built. The positions between the gap and its backlog's arrival are gone, so it could not be exact either |
| **Wait until the device has left too** | Chosen |

## The rule

`OpenEnds` takes such a visit from the twin with no alert, and notes its zone in the outage. After each position, `Outskirts` asks whether a stay would still go on where the device is: within the margin, and not parked clearly outside by `Borderline`'s own limits.
Once it would not, the backlog is read again and the visit is logged as before. If the device enters first, its own episode stands for the stay, just as if it had been heard again inside. The wait ends a day after the gap, at a retirement and at the end of a file, and the visit is then logged.

## The cost

- Alerts of a truck that parks within a few metres of the fence come when it leaves, or after a day. Meanwhile it holds back the compaction of the catalog, as any undecided position does.
- Three real late visits of about 1,600 lost their alerts (seeds 934, 1,154 and 1,204). In two, the device's own estimate kept it in the margin until it went back in. In the third it left and came back within one ruling on its suspects. Reviews add all three. A [wider kind](bugs/round-trip-overtakes-a-waiting-visit.md) of the last was found by reading, and fixed.
- A review publishes the stay once its own engine has decided. That can take as long as a truck stands 4 to 6 m outside and keeps reporting, or until `/v1/settled` is asked.

## What reviews make of it

[ReviewCensus](experiments/ReviewCensus.java) plays one device of a seed through a shard with reviews. Before this change, and with sound times, reviews gave 33 of the 35 pairs the visits of the track in time. They gave up on the other two (seeds 1,120 and 1,179), and named them.
A split that a review has joined is not named, since nothing is left unjudged. With the seeds' wild times, reviews gave up on about half, and named those too.

## Accuracy

`bench --engine` gave the same figures before and after this change and those to [gaps](bugs/two-gaps-become-the-usual-interval.md) and [jumps](jumps-among-held-positions.md), at the scales of [Accuracy](../docs/concepts/accuracy.md).
Wrong visits per 10,000 were 0.24 for `day` on seed 901, and 2.15 and 1.62 for `rough` on 901 and 902, with the same yard figures. `rough` on 901 had four alerts fewer, of 263,324. Seeds 903 and 904 were not run.

## Wrong guesses

- That the twin can be asked before its last suspects are believed. In seed 929 only they took it into the margin.
- That it can be asked again after everything is presumed. Its tentative exit is gone by then, so a truck that parked 12 m outside waited for a day.
- That the wait could be as long as that for a verdict, which is two days. `CompactionSimulationTest` bounds how long a compaction is held back, and failed.

## Not traced

With wild times, `ReviewCensus` gives device `d3` of seed 778 other visits to `z1` than it has in time, and names nothing: 296 to 706 and 761 to 896 s, against 296 to 440 and 691 to 696. The run in time has a review given up, so it is no sure truth either.
