# First runs, hidden outages and corners

Subject: Order and clocks. Status: current.

## The problem

[The search](the-likeliest-way.md) left six kinds of wrong journey, each with a fix to try. This is the account of three. In none was the fix that we had listed the one that we kept.

The counts are wrong journeys among about 1,550 seeds that some version had got wrong, so they flatter. No fresh seeds were drawn.

## Live positions before the device's first (13001762)

Two positions by a new clock were put before the very first. Each live one after them then seemed to fit, as a backlog at its own pace.

| Try, by itself | Straight | Streets | Kept |
|---|---|---|---|
| None | 14 | 30 | |
| Such runs come back when the front reaches one | 13 | 30 | No. They may have been read as late by then |
| A counted live run has to fit the first judged run, and not just its neighbour | 13 | 30 | Yes |
| The same for any live run, but only if counter or clock breaks between the two | 14 | 30 | No |

## Outages that are not remembered, or are judged amid their batch (13001360, 13008080)

| Try, by itself | Straight | Streets | Kept |
|---|---|---|---|
| None | 14 | 30 | |
| Doubt a step by the device's own stride, taken from the two ends of the front | 13 | 29 | No. A device's first run has lost the place of its start |
| Doubt the next number amid a batch, if there was time for a restart | 13 | 29 | Yes, but not for a time that is out by years. `ResetTest` caught that wait |
| At a restart, our clock measures the hole whatever the device's pace | 13 | 29 | Yes |
| The same whenever the device's clock is near ours | 13 | 29 | No. It adds nothing to the last |

Other hard seeds proved to be of the same kinds. Each row here adds to those above it, unless it was not kept.

| Try | Straight | Streets | Kept |
|---|---|---|---|
| The three that were kept | 11 | 28 | |
| Doubt any run that shares a number with another held one | 13 | 28 | No |
| Doubt a run that took too long for its numbers (1007779) | 11 | 27 | Yes |
| The grid, below | 11 | 24 | Yes |
| A far place is off a vehicle's way once that is 15 m long, in place of 25 | 11 | 24 | No |
| It is however short the way (13017694), and our clock measures any hole with time for a restart (13002294, 15000467, 15013757) | 8 | 20 | Yes. The first gains 1 on the streets, and the second 3 of each |

Running the 20,000 from 15000001 again showed one more, 15001856 on the streets. A backlog happened to arrive when a live position with a wrong time would have been due, and dated it. It now has to be within reach.

Of those 20,000, 5 are now wrong where 7 were, and 9 on the streets where 12 were.

None of this needs the row to keep a stride, or anything else.

## Two clocks crossed at a corner (11013306, 1003728)

The hardest kind is 1,978 journeys with no counter, a report every 30 s, a clock out by 2 minutes and a shuffled backlog.

| Try, by itself | Wrong | Kept |
|---|---|---|
| None | 11 | |
| A cost for each change of speed along the way | 21 | No |
| Half that cost | 15 | No |
| A saving for keeping a heading exactly, at three weights | 10 to 12 | No |
| The same, and for turning by a right angle | 12 | No |
| A grid of streets, found from the batch's own steps, as one more way to move | 8 | No |
| That grid as a factor on every move | 5 | Yes |
| That, and half the cost of speed | 7 | No |

We had guessed that speeds were what `Likelihood` knew and the search did not. But a corner shortens a step as much as braking does. What it knew was the grid.

The generator's streets are a perfect grid, so a real town will gain less. With corners of any angle, 4 of the 1,978 were wrong, with `StreetGrid` or without. With bends too, 5 were, either way.
So it does no harm where there is no grid. It needs steps of over 100 m, a quarter of which agree.

11013306 is now right. 1003728 is not, though the generator's own rules find the truth about 60 times as likely.
