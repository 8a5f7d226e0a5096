# The order of a live device

Subject: Order and clocks. Status: current.

## The problem

Of 6,000 generated workdays with one fault, from seed 61,000,000, 58 had a wrong alert: 7 with a reboot, 24 with a step of the clock, 16 with both, and 11 with a differing copy. None had lost a position or sent one late. All were traced.

Most had the same cause. `Succession` wanted each break within three usual intervals of driving, and at most 24 runs. A van that leaves a rest, or whose counter skips unevenly, met neither. Its positions then went to the search, which prices steps in usual intervals, and shuffled a batch that had come in order.

## The rule

A device that sends as it goes along puts into each request what it took since the last. `LiveOrder` therefore keeps requests in their order of arrival, and sorts only within each. It asks our own clock whether this is such a device. Each request must end about when it came, by the lag of its clock, and the stretches of two clocks must fit into the time that passed. A backlog or a replay fails that, and goes on to the older rules.

The rule works on single positions, so a wrong chain of runs cannot mislead it. It runs only when the held runs do not simply follow each other. An ordinary position pays nothing.

## What each change gains

The rows give the wrong workdays when that one change is left out.

| Left out | Reboot | Clock | Both | Copy |
|---|---|---|---|---|
| Nothing | 0 | 1 | 0 | 0 |
| `LiveOrder`, also as a sign of life and against giving up the counter | 2 | 22 | 11 | 0 |
| A position that goes on from a held new count is held with it | 0 | 1 | 3 | 0 |
| One that goes on from the front is no copy of an old run's end | 2 | 1 | 0 | 0 |
| A fault waits for the rest of its request | 1 | 1 | 0 | 0 |
| Waits for hidden gaps no longer end at a fault, and a copy ends `Hearing` | 1 | 2 | 0 | 0 |
| A count's first number is no repeat | 1 | 1 | 0 | 0 |
| A lone position whose time is taken stays out of the order | 0 | 1 | 0 | 6 |
| Nothing is chained to such a position on arrival | 0 | 1 | 0 | 2 |
| The same when a counter's habit is learned | 0 | 1 | 0 | 1 |
| `Hearing` forgets copies that nothing goes on from | 0 | 1 | 2 | 0 |
| Positions with no time are looked up by number | 1 | 1 | 0 | 0 |

Holding a low number that has the front's very time until its request ends gains none of these, and mends seed 200706. Wrong journeys went from 6 to 4 of 6,000, and logbooks and erratic trackers stayed as they were.
These seeds were used to make the rule, so the rates on others are higher.

The one that is left is a false `silent`. A parked van holds its place and sends four positions timed an hour back, into a stretch where its track is sparse. They look like repeats, and a look-up can only say that they are not saved.

## What failed

- **Grouping requests by the clock of the waits.** That clock runs unevenly while we lag, and two erratic trackers were judged out of order. Requests are grouped by the wall clock.
- **Refusing any position that is timed within a remembered outage.** Each step of a rest is one, so a clock that was set back nearly always landed in one. The position must also be as near to that outage as to the last place.
- **Two restarts as two breaks.** A counter that sticks at 0 then passed for live, and was given up later under a stall than without one.
- **Setting aside every lone position within a judged run.** Five journeys lost a live position, because the backlog that covered its time was judged after it came. The time must have been taken when it arrived, and it must not have come in the device's turn.
- **Looking up every lone old position.** It mended nothing, and made one erratic tracker deaf.
- **Letting a look-up by number show that a position is new.** Reviews make no such look-up, so one control run differed from the record. It now shows only copies.
