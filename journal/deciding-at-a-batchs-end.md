# Deciding at a batch's end, and by the whole way

Subject: Order and clocks. Status: current.

## The problem

[Places](what-places-say-of-order.md) left 56 of 20,000 fresh journeys wrong, and 82 on the streets. Three more faults needed no wrong clock at all.
We traced about 65 wrong journeys. Most had been decided in the midst of a batch, or by one link when the whole way would have told.

## The result

Nothing was mended by these seeds.

| Measure | Before | Now |
|---|---|---|
| Wrong journeys of 20,000 on the straight road (`-Dseed=11000001`) | 56 | 26 |
| On the streets | 82 | 35 |
| On the streets, with our waits behind | 80 | 34 |
| Shuffled first batches of 20 with a late position, of 30,000 | 37 | 0 |
| Erratic trackers whose alerts change when our waits lag, of 5,000 (seeds from 2,000,000) | 41 | 2 |
| Failures in each of the four seeded tests of `DeafnessTest`, of 20,000 (`-Dseed=1500000`) | 7, 7, 5, 8 | 6, 6, 4, 5 |

## The faults that need no wrong clock

**A backlog that seemed whole.** Two losses double the median of three intervals. A held run that was taken faster than that now measures the step before it by its own interval.

**A habit from a shuffled batch.** We meant to learn habits only at a batch's end, but a long recording would then be a run for each position. So 16 must come in rising order, and evenness is no short cut.
That left 15 gaps open where a test allows 3, so those 16 are joined once they have shown the habit.

**Epochs that depended on our delays.** These are the trackers of 3,000 whose alerts differ, with each row on top of the last.

| Change | Differ |
|---|---|
| None | 31 |
| A position keeps the wall time of its arrival. Two rules that made up for working it out afresh are gone | 29 |
| A run that is long enough to be believed no longer counts against the counter while it waits | 19 |
| The counter recovers by the positions as they come, not by what has been judged | 0 |

We had guessed that the first was the whole cause. Epochs are still not a function of the judged order alone, since whether a counter is given up depends on what is held.
The test also varies only the clock of the waits. It does not bunch arrivals, as a real delay would.

## The journeys

The seeds are the 1,471 that some earlier version had got wrong, so these figures flatter. Each row is one change by itself, on top of the row "None" above it.

| Try | Straight | Streets | Kept |
|---|---|---|---|
| None | 105 | 166 | |
| The answer to a look-up does not end a batch | 102 | 154 | Yes |
| With no `seq`, any short backlog of a moving vehicle waits for its batch's end. It replaces two narrower rules | 100 | 147 | Yes |
| Part two positions that are too far apart for their times | 99 | 160 | Yes |
| Bridge no wild time that lies off the way | 101 | 161 | Yes |
| Add twice the logarithm of each distance to the cost, across plain gaps too | 95 | 147 | Yes |
| The same, and let its saving admit a run that costs too much | 94 | 146 | No |
| A position is no copy if the held run had its number at another time and place | 100 | 164 | Yes |
| What leads up to a new clock's positions in a hole is no copy | 100 | 158 | Yes |
| Extend no late run while a batch is unsettled | 105 | 167 | No |
| None, with those that were kept | 70 | 104 | |
| Search for the likeliest way through two clocks (`TwoClocks`), in place of taking the shortest steps and uncrossing them | 67 | 93 | Yes |
| Our clock and the distance show an outage that a step hid wholly | 61 | 98 | Yes |
| Our clock shows one that a step hid before a restart | 68 | 102 | Yes |
| One wild time beside a restart goes where time and place have room for it | 67 | 97 | Yes |
| Runs that are far apart are not placed as one | 69 | 103 | Yes |
| What has the lag of a later new position is no copy | 68 | 102 | Yes |
| Keep late runs apart that share times | 68 | 105 | Yes. With the others it mended 2 and 1 |
| A second position of a clock that was set on is no second step | 70 | 103 | No |
| None, with those that were kept | 48 | 72 | |
| Positions that lie elsewhere fill no gap of the saved track | 45 | 69 | Yes |
| What came before a current front and is timed well after it is wild | 48 | 71 | Yes. That one had made a device deaf |
| The same, and one wild time is dear to put before all others | 46 | 70 | Yes |
| Held runs vouch for a new clock in a hole too | 46 | 70 | Yes |
| The one position missing pays nothing else in a hole | 48 | 72 | No |
| Hold what fits an old count if it is tied to the last arrival | 48 | 72 | No |
| Charge a run for cutting in before one that came in the front's turn | 48 | 72 | No. With the row above, 2 trackers of 12,000 had a retry judged twice |
| All that were kept | 41 | 63 | |

An earlier cost by the logarithm of the distance had failed, as it was measured in a run's strides. This one needs no stride, and filling a hole earns a saving. Weights of 1, 2 and 3 did about equally well.

## What went wrong on the way

- Parting at 30 m/s made 40 of 3,000 erratic trackers fail, and the journeys showed nothing of it. We blamed equal times, wrongly. At 70 m/s none fails.
- Refusing to bridge any far position failed two seeds of `SimulationTest`. The runs on either side must now be 25 m apart.
- The distances were at first worked out afresh at each try, and the hand-over's test ran for minutes. We had made that mistake with the costs before.

## What it costs

With no `seq`, a position that comes over 20 s later than its time suggests leaves the ordinary path, and so does the first of each batch. The others pay one more comparison. We have not measured either.

Senders that garble every row cost more. With the distances kept, the hand-over's test took 160 s on crowded cores, where it had mostly taken 50 to 80 s. A second run was stopped after two minutes.
Leaving distances out when over a few runs are held should win that back.

## Would another method end the tail?

We think that one would end most of it. Nearly every gain above came from putting a decision off, or from judging a whole way. So keep the positions of a doubtful batch apart until it ends, and search once
for the likeliest way through them, with a cost for each step from counter, clock and place. `TwoClocks` does that for two clocks with no counter. With counters it would replace `Tangle`, `Alibis` and most of `Trail`.

It would not mend a position that is dropped because it fits a judged count. That takes a look-up, which counted positions do not get yet.
