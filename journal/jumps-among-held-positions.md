# Places alone change no order

Subject: Order and clocks. Status: current.

## The problem

A run of the [outside check](outside-check-of-0.6.0.md), with seed 9201, cut the power of all nodes while they were short of CPU. Waits stood for three minutes, so each device had about a hundred positions held at once.
Six of 150 strict devices with no `seq`, and one with a `seq`, then got a false epoch, and alerts that went back in time or came twice. Their clocks were sound, and their visits were right in the end.
Those devices hop hundreds of metres between two positions, and their generator stalls and then takes several positions in a burst.

The saved rows gave the same fault in `replay`, once they had a column that made waits stand. `StandingWaitsTest` generates such trips. Of its first 300 seeds, 147 were wrong or named with no `seq`, and 11 with one.

## Two causes

**A jump put the held runs in doubt, and the search then ordered them by their places.** `StatedOrder` stood in the way only for a track that a vehicle could drive, or one that began a step from the front or ended live. A backlog that our own failure has held up does neither.
In a burst, positions also join whichever run is nearest, so the runs overlap in time although the positions came in order.

**A burst made a counter seem to skip for a moment.** With a third of the rows in each of three requests, 325, 327 and 329 lay within 1.5 s, and became one run. When 326 came it was off that run's beat, so it passed for another count.

## Options

| Option | The check's devices with a false epoch | Generated trips, with no `seq` and with one | 6,000 journeys with real faults |
|---|---|---|---|
| Before | 6 and 1 | 147 and 11 | 1 wrong, and named |
| Runs that came in order keep it | 0 and 1 | | That one was no longer named |
| The same, if the first of them was live | 1 with no `seq`, and nine named | | That one was named |
| The same, if the first is on the front's beat | 0 with no `seq`, and two named | | That one was not named |
| The same, if the device has had no fault | 0 with no `seq`, and one named | 23 and 4, with the rule for skipped numbers | That one was named |
| **Single positions keep their stated order, if the device has had no fault** | 0 with no `seq`, and none named | 0 and 0, with that rule | The same trips are wrong and named as before |

`StatedOrder.ofPositions` asks only whether times rise with the counter or, with none, with the order of arrival. It comes before any search, and looks at no place. At first it did not ask that the first came after the front, and `JourneyTest` failed on seed 11,015,689. A jump is left to the track filter, as law 1 has it for sound input.

The rule for skipped numbers, in `Rhythm.fits`, lets a held run that has passed over numbers take them in, if the counter goes by ones. By itself it ended the false epoch with a `seq`, and took those named from four to one.

## A wrong guess

The rule was first checked only on rows whose waits ran again before the file ended, and seemed whole. The check's own file ends while they stand, and still gave three false epochs.
The rule had shared a limit of an hour with `Succession`, which needs proof, and the end of a file is beyond any hour. It now has no limit. Half of the test's trips end in that way, and 16 of its 200 trips failed without this.

## What is left

Held positions are taken apart only while they are at most 256. Beyond that no run is doubted for its place, but runs that overlap still go to the search. No run has shown a fault there, and none was made to look for one.
