# Hearing a tracker by its beat

Subject: Order and clocks. Status: current.

## The problem

Four faults were left after [deciding at a batch's end](deciding-at-a-batchs-end.md). One erratic tracker in 3,000 lost or swapped positions. Our delays changed the epochs of one in 2,500.
A parked tracker with no `seq` went unheard if it sent batches and its clock was set back. And reading suggested that a clock that is set back could raise a false `silent`.
`SetBackTest` showed the last two to be common: of 200 trackers, 63 went unheard, 193 were called silent, and all 200 were if a gap was awaited.

## The result

Nothing was mended by these seeds. They were run before positions that fit a judged run came to be looked up.

| Trackers | Seeds | Wrong |
|---|---|---|
| With no retries | 10,000 from 12,000,000 | 0 |
| With retries | 10,000 from 12,100,000 | 0 |
| Marks that differ when our waits lag | 5,000 from 12,200,000 | 0 |
| When we stall | 5,000 from 12,300,000 | 0 |

The 20,000 fresh seeds before those had 2 failures, which we then mended. So a longer run would likely show more.

## Order

In nearly every failure the positions had come one by one and in the right order. The costs then moved them, since two faults in a row are dearer than one wild position.
`Procession` now comes before the costs. Held runs that take up the front's beat and place stay in their order of arrival.

Each row is on top of the last, and we mended by these seeds.

| Change | Wrong of 60,000 (`-Dseed=3000000`) | Epochs differ with lag, of 40,000 (2,000,000) |
|---|---|---|
| None | 19 | 15 |
| Processions that drive on. Runs that are believed and only wait count as judged when a counter is given up | 10 | 11 |
| Beats are measured by the wall clock. `Hearing` leaves to a look-up only what will get one, and allows for lost positions | 5 | 0 |
| `Hearing` follows a winding road. An inquiry begins with the first held position. What ties with the present time is of no former count | 0 | not run |

Processions alone took another 20,000 seeds from 6 to 1. The 1,471 hard journeys went from 41 wrong to 39, and from 63 to 61 on the streets. Seed 7010980 was right and is now wrong.

We had meant to give a counter up in `Front`, as positions are judged. But the `seq` is both the label and the key of the order, and the first positions of a stuck counter can only be relabelled while they are held.
Treating what is believed as judged gives the same independence, with no new state.

## A stall

The old test only moved the clock of the waits. A real stall also makes a batch of live positions. Two stalls of 5 s changed the marks of 18 trackers in 4,000.
Going by the order of arrival and the device's own times, where a counter is given up, left 2. A procession that its own clock shows left 2 of 8,000.

## Bunched positions that look like copies

Those two had [a cause each](bugs/faults-in-quick-succession.md). A look-up is for 9005092. It cannot help 9007269, which has no times, so `Hearing` keeps bunched positions too.
They are no proof, since a replay is bunched as well, and five must still come on their own. The two changes were measured together, and with [one to `Trail`](bugs/jumpy-history-taken-for-a-new-clock.md).

| Trackers | Seeds | Wrong before | After |
|---|---|---|---|
| Marks that differ when we stall | 8,000 from 9,000,000 | 2 | 0 |
| When our waits lag | 2,000 from 2,000,000 | 0 | 0 |
| With no retries, with retries, and with stalls | 3,000 each from 3,000,000, 1,500,000 and 9,000,000 | 0 | 0 |
| On a winding road with arrivals up to 4 s late, with retries | 2,000 from 1,500,000 | 2 | 2 |
| The same with stalls | 2,000 from 9,000,000 | 1 | 1 |

## Three on a winding road

Those last three had two causes.

In 1500727 and 1500905, a tracker with no times, whose counter skips by habit, restarted at 1 and at once sent its last few positions again. For such a tracker any higher number adjoins.
So `Hearing` took 1 and the retried 280 for a bunch, and on a road that turns back the old place did lie further on. Now a bunched position with no time that lies in a judged run must have the very next number.
We first asked that only of what lies in the front, which mended both too, but a retry can reach further back. The price is that `Hearing` passes over the bunched positions of a count that restarts and goes on skipping.

In 9001569, positions 73 and 74 had one `seq` and one time, and were held in a run with 75 and 76. `Tangle` spared a run only if all its times were the same, so it took this one apart and left 73 behind.
It now leaves the runs alone if one has such a pair, since only the run knows their order.

| Trackers | Seeds | Wrong before | After |
|---|---|---|---|
| Winding, with retries | 2,000 from 1,500,000 | 2 | 0 |
| Winding, with no retries, and with stalls | 2,000 each from 9,000,000 | 1 each | 0 |
| Winding, marks that differ when we stall | 2,000 from 9,000,000 | 0 | 0 |
| Straight, with no retries, and with retries | 3,000 each from 3,000,000 and 1,500,000 | 0 | 0 |
| Straight, marks that differ when we stall, and when we lag | 8,000 from 9,000,000 and 2,000 from 2,000,000 | 0 | 0 |
| Hard journeys, on both kinds of road | 1,471 each | 0 and 3 | 0 and the same 3 |

Each change alone mends its own seeds and not the other's. We mended by these seeds and ran no fresh ones, so the rate on winding roads is not known to be zero.

## Parked, and in batches

A batch that begins at the last place, and took as long as the device was unheard, is a procession too. That also mended moving trackers whose batches of four were filed as late for ever.
We first asked for a live front, but batches that are over 15 minutes apart never look live. Two more of 3,000 failed by chance: the filter had passed over the last place, or noise had brought one place again and a look-up called all before it a replay.

## Silence

A position of unknown age puts `silent` off while it is held and once it is judged, and never raises `resumed`. The next that keeps pace with it is live. None of 3,000 trackers fails now.
The test also found that one new place in 4,000 passes for an old one, which raised `silent` under a limit of less than two intervals. The next position now has its turn first.

## What went wrong on the way

- Any position that was timed before the last live one was doubted at first. Plain backlog then put off 45 of 1,000 simulations' silences. What keeps its count, or lies in a gap, is not doubted, and none of 2,000 differs.
- One position always keeps its own mean beat, so a wild one was a procession. That broke three journeys.
- What counted as judged was not always placed first. On a winding road 168 of 10,000 failed, until an exact beat made a procession too (11). Without that rule, forgiving the faults of a counter that is given up left 2 of 5,000.
- We counted beats in turns, and retries take turns too. That made 25 of 10,000 trackers with retries fail, where 2 had. We saw it late, as we had rerun only the test with no retries. Now none of 20,000 does.
- An exact beat took an old count's backlog, sent at its own pace, for the present. What begins a hole is left to the costs.
- We suspected that `Past.isPassed` spared old runs under a wrong time zone. It did, but mending that took only 3 off those 168.
