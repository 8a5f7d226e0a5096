# Waiting for hidden gaps

A device with no `seq`, or one that skips unevenly, can send a position ahead of others with nothing to show a gap. Judging it at once [cost alerts](bugs/sound-trackers-still-misjudged.md) in 86 of 20,000 sound trips.

| Option | Outcome |
|---|---|
| Hold every position of such devices for 3 s | Not built. It would delay all their alerts, and take even steady ones off the fast path |
| Hold a position that is off its beat, with one wait for its whole run | 13 of 20,000, and 15 of 40,000 once counters kept their habit. A position that joined a run just before its release did not wait |
| Give such a position a wait of its own | 4 of those 40,000, and 9 of 20,000 unused ones. It [filled the heap](bugs/waits-of-skipping-counters-fill-the-heap.md) |
| The same for devices with no `seq` only | 60 of 20,000 |
| Hold every uneven skip of a counter outside a recording. With no `seq`, hold unless the last intervals are all even, and just after driving off | 2 of those 20,000, neither of them a hidden gap. This was chosen |

Holding sound positions exposed them to the search whenever a fault came next: reboots that were judged out of order went from 31 to 63 in 2,000. So a position that shows a fault now ends these waits, which brought that back to 31.

## What it costs

Alerts of devices whose counter skips unevenly, or that have uneven intervals and no `seq`, mostly come 3 s later, and those positions take the slow path. In one run on a busy machine, a skipping counter took 16 µs a position in place of 6.
Trackers with no usable `seq` whose clock steps within an outage do slightly worse. Of 20,000 unused seeds of `JourneyTest` on streets, 18 are wrong with this change and those beside it, and 14 without.

`bench rough` at 5 s and `bench day` at 60 s, for an hour on seed 5301, give the same wrong visits and yard figures as release 0.4.0. Warsaw's buses keep 8 flaps, and 112,054 deep visits where the manual had 112,055.
