# One search for the likeliest way

Subject: Order and clocks. Status: current.

## The problem

[Deciding at a batch's end](deciding-at-a-batchs-end.md) left 26 of 20,000 fresh journeys wrong, and 35 on the streets. Each round of rules had halved the count, and no more.
Positions were still chained as they came, and only those with no `seq` could be chained afresh.

## The design

When a doubtful batch ends, `Tangle` takes the held and the late runs apart. `Legs` joins the positions whose next is beyond doubt. `Way` is a beam search, 24 wide, through those legs and the last five judged runs.
`Steps` gives the cost between two legs: counter, clock, place and arrival must agree on one number of steps, or pay. The bounds are 256 positions, 12 runs and 40 legs.

The search does not place runs itself. It marks each with the position that it follows, and `Placement` takes such a link as free. A parked device leaves no trail, so the placement by counter and clock has to stay anyway.

## The result

| 20,000 fresh journeys | Straight | Streets |
|---|---|---|
| Before (`-Dseed=11000001`) | 26 | 35 |
| With the search, the look-up of counted positions and the new hearing (`-Dseed=13000001`) | 11 | 16 |
| And with the last table of tries below (`-Dseed=15000001`) | 7 | 12 |
| Of either, shown to be undecidable | 0 | 0 |

## The tries

These are wrong journeys among about 1,500 seeds that some version had got wrong, so they flatter. "Without" rows take one change out of the row "All" above them.

| Try | Straight | Streets | Kept |
|---|---|---|---|
| None | 67 | 98 | |
| The search, in place of `TwoClocks` | 44 | 63 | Yes |
| The same, with no `Alibis` in the midst of a batch | 44 | 63 | Yes |
| The same, with no `Alibis` at all | 46 | 68 | No |
| The same, with no distances in `Placement` | 54 | 70 | Only over 8 runs |
| The same, with each position with a judged time taken as a possible copy | 47 | 75 | No |
| All, with wider `Doubts` | 28 | 43 | |
| Without doubting what is nearer to a hole than to the front | 31 | 46 | |
| Without doubting the first position after a silence, however near | 29 | 44 | |
| Without doubting the next number off the beat | 32 | 47 | |
| Without doubting a new epoch amid a batch | 29 | 43 | |
| Without counting 15 m as moving, in place of 50 | 28 | 49 | |
| Without our clock against a young count that has the next number | 29 | 44 | |
| Without room for a restart before a count's second number | 28 | 44 | |
| Without the distance against a late backlog that seems whole | 30 | 45 | |
| All, later | 18 | 24 | |
| Without keeping a few live positions after an outage | 19 | 25 | |
| Without holding every moving run until its batch ends | 17 | 25 | The hold was dropped |
| All, later | 20 | 30 | |
| A beam of 200 | 20 | 30 | No |
| A tighter cost for the clock | 20 | 30 | No |
| A spread that grows with the interval | 20 | 32 | No |
| The heading from one step, not two | 20 | 31 | No |
| All that were kept, with the new hearing | 15 | 24 | |
| And with the look-up | 2 | 9 | |

The hardest kind has no counter, a report every 30 s, a clock out by 2 minutes and a shuffled backlog, on the streets. We drew 1,978 of those.

| Try | Wrong | Kept |
|---|---|---|
| The search as it then was | 73 | |
| Any rival casts doubt on a step, not only a close one | 25 | Yes |
| A step of the clock is cheap if it is the one that live positions show | 71 | Yes |
| Both | 14 | |
| And a steeper cost for a time off the beat | 12 | Yes |
| And any of three changes to the cost of places | 11 or 12 | No |

Then we traced most of the fresh seeds' wrong journeys, and added them to the hard ones. Each row is one change by itself.

| Try | Straight | Streets | Kept |
|---|---|---|---|
| None | 13 | 25 | |
| Doubt one counted position after a gap, if it is nearer to a hole | 11 | 23 | Yes |
| One position is dear to leave out as a copy | 12 | 23 | Yes |
| The front has not passed what follows a run that is ahead | 12 | 24 | Yes |
| Keep even one position that came after an outage until the device is heard | 12 | 24 | Yes |
| Keep a long live run so too | 13 | 25 | No |
| Two runs that were found the other way round are not plain | 12 | 24 | Yes |
| No run is plain after any but the one that it was found to follow | 12 | 24 | No. It failed 7 of 500 simulations |
| All that were kept | 7 | 18 | |

## What went wrong on the way

- We expected to delete `Alibis` and most of `Trail`. Only `TwoClocks` went.
- With no `seq`, two losses doubled the usual interval, and the search split one sound backlog into two clocks. It now measures a batch's own interval.
- Places outvoted a sound counter and clock in 3 of 500 simulations. They now count for little against a number and a time that both fit, and batches that are in order are not searched.
- New runs took the place of those that `Sequencer` was holding. It then took waiting positions for unheard ones, and judged five twice. We first blamed the clock of the waits.
- Searching live positions with no `seq` put a wild time in its true place, and late positions after it were then lost. Those are not searched.
- `HandOverTest` was slow because of the search as much as the distances. Its longer test took 106 s of CPU before, and 81 and 110 s with two versions of the search, all on crowded cores. The bound of 12 runs came after those.

## What is undecidable

`Likelihood` weighs another order by the generator's own rules: the faults of the clock that would give those times, and a particle filter for the streets. `JourneyTest` excuses an order only if it is at least as likely as the truth.
It weighs only whole orders of a shuffled backlog with no counter, and excuses nothing else. We had guessed that much of the tail on the streets would be excused. Of about 90 wrong journeys that it weighed, one was (11018770, by a factor of about 4).
