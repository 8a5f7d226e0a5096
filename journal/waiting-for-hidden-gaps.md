# Waiting for hidden gaps

Subject: Order and clocks. Status: current.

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

## A step that keeps the beat

Two of 20,000 sound trips stayed wrong, because the position that overtook others fell on the beat.

| Option | Outcome |
|---|---|
| Hold every position with no `seq` for 3 s | Both trips are right. Every alert of such devices is 3 s later, and each position takes the slow path, so it was not taken |
| Look ahead in the same request | Not built. It misses a backlog that follows in a request of its own |
| Keep the place before each position, for a later twin | Not built. Every device would pay a word and a store |
| Make a hole of the last step afterwards | Every place of both trips has its alerts, marked `late`, and nothing is added to an ordinary position. This was chosen |

The last interval says where the last step began, so a position that is timed within it is no copy. `HiddenGaps.reveal` then splits the front and remembers a small gap.
Its twin does not know where the device stood before. It needs only to know which zones the device has left since, and the look-up of exits now takes a time for that. A zone that is neither open nor left was entered in the gap.
If the device has had a second position judged by then, only a review adds the visit.

## Recordings

A recording whose counter skips unevenly waits like a live device. Letting it always wait held 43 positions of one device while its backlog was refused, which is how the heap once filled.
So a wait ends as soon as a position has come 3 s after it. At first none began while the operator's backlog was being refused, which left overtaken positions late. The first rule is enough by itself: a device then holds at most 7 positions at one a second, refused or not, unless a real gap is open.
