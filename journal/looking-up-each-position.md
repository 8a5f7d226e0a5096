# Looking up each position that may be a copy

Subject: Order and clocks. Status: current.

## The problem

The engine knows a judged run by its two ends. A position whose `seq` and time both fitted between them was dropped as a copy. After a restart and a step back, new positions fit there too.
That was about a third of the journeys that [were still wrong](deciding-at-a-batchs-end.md). Guessing by places had failed twice, since retries were then judged again.

The [look-up of runs](looking-up-replays.md) also had two limits. It compared only a run's first 4,096 positions, and `replay` forgot all but 25 million rows.

## What we built

`Vetting` sets such a position aside, and the owner looks it up in the archive. It then comes again with a verdict of its own. Repeats are 1% of all traffic, so this happens only while something else shows a fault:

- A held run needs a restart or a step.
- A backlog is coming, and the device has had such a fault.
- The position has a run's first number and time, at another place. Or it ends a silence, with one of the first 32 numbers of a much longer count.
- Five seeming copies ended a silence, far from the device's last position, and a minute later it has not gone on.
- The run is young, and spans more time than its positions took.

## The tries

These are wrong journeys among about 1,470 seeds that some earlier version had got wrong, so the figures flatter. The last column counts the positions that were set aside on both routes.

| Try | Straight | Streets | Set aside | Kept |
|---|---|---|---|---|
| Before | 41 | 63 | 0 | |
| The tests' stand-in for the archive keeps counted rows too, as the archive does | 40 | 62 | 0 | Yes |
| Look up every counted position inside a run | 38 | 60 | 3,200 | |
| That, and also those that seem to be the first of a run or to follow it | 34 | 57 | 3,432 | Yes |
| The same first row, and those with no `seq` | 33 | 56 | 6,902 | Yes |
| That, and drop a proven copy at once | 33 | 54 | 6,902 | Yes |
| The same first row, and call new whatever is not saved | 37 | 59 | 3,200 | Only where the track has no gap, or a count of under an hour lost none. Retention would make a replay new |
| All that were kept, for every device | 27 | 48 | 7,060 | No. It would look up 8,000 positions a second |
| Only while a device is in doubt | 28 | 50 | 3,135 | Yes |
| That, and a second repeated stretch is a doubt too | 28 | 49 | 4,098 | No |
| That, and a run's look-up goes by each position's own arrival instead | 27 | 48 | 3,135 | Yes. It ended the last two that were judged twice |
| On top of it, let any backlog that lies elsewhere be new (no `isPartOfBacklog`) | 27 | 48 | | No |

With that, the 20,000 journeys from `-Dseed=11000001` had 21 wrong in place of 26, and 30 on the streets in place of 35. We then added those to the hard seeds.

| Each by itself | Straight | Streets | Kept |
|---|---|---|---|
| None | 48 | 78 | |
| Doubt whatever is over five minutes behind the front | 48 | 78 | No |
| Doubt what lies in a young run that spans too much time | 46 | 77 | Yes |
| A gap's ends must have come half a second before what fills it | 48 | 78 | No |
| Nothing fills a gap if other positions share its times | 48 | 77 | Yes |
| Keep the copies that end a silence, and look them up if a fault follows | 48 | 78 | Yes. It mends a second count from the same values that comes newest first, which no journey has |
| A position within a held count is new if its twin has the same time and lies 50 m off | 48 | 78 | No |
| All that were kept | 46 | 76 | |
| That, and a twin at another time need lie only 2 m off, not 50 | 46 | 74 | Yes |

## What went wrong on the way

- **The tests answer within the tick, and a cluster does not.** With answers 100 ms late, 21 more journeys went wrong. We blamed the changed order, and made all later positions queue behind the first, with the device's waits standing still.
  That alone mended none. The cause was that a run's look-up was dated when its position came the second time, so that it found itself. With both, late answers give the same scores.
- **A position was hashed after its `seq` had been ignored**, when it came the second time. One erratic tracker of 20,000 then had a replay judged. The hash now waits with the position.
- **A coarse clock's steps passed for gaps.** Two trackers of 20,000 lost a new clock's first positions in them. A cluster had that fault before, but the tests could not show it while they kept no counted rows.
- **A retired device stayed** once its replay had been looked up. It is now retired again after the answer.

## The two limits

A long run is now looked up in parts, to its end. Each part means reading the run from its start, so it must first grow by one more position for each 4,096 that it has had looked up.

`replay` now keeps every row, in pages of 4 MB that go to temporary files. Each row leads to the one before it of the same device. That takes 32 bytes of disk, where the old blocks took 9 of heap.
We did not keep those blocks, since an open one for each of 4 million devices would take over 2 GB of heap. That figure is arithmetic.

## What is left

- A position with the `seq` and the very time of a held one is a differing copy, by definition.
- Where a restart and a step hide an outage wholly, its backlog lies inside one judged run and is dropped. Looking it up did not help: with no hole to go to, it was judged as the present.
- A count that starts again from the same values could still lose positions, if its first 32 were lost. [That is mended](repeats-after-a-silence.md).
