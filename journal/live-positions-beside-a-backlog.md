# Live positions beside a backlog

Subject: Order and clocks. Status: current.

## The problem

Four known journeys were wrong on the streets after [the search](the-likeliest-way.md), and had not been traced. All four can be decided from their input.

| Seed | What happened |
|---|---|
| 1007779 | Number 25 of one count was chained to number 26 of the next, 11 intervals later. That run was judged in the midst of its batch, before any search |
| 7022843 | A wild time was within half a second of a true one, among corners, and the search swapped the two |
| 11015689 | A clock was set back by three intervals, so a live position had the time of one that the backlog had lost. The run that they made filled the silence, so `Procession` passed it with no search |
| 13000098 | Four live positions by a new clock were waiting for a fifth. The first of a late batch came 11 s into a beat of 30 s, and `Hearing` took it for that fifth |

The first two were mended by changes that were made for other seeds at the same time. The traces point to the doubt of a run that took too long for its numbers, and to `StreetGrid`. We did not try those two apart.

## The tries

These are wrong journeys among the hard seeds, so they flatter. Each row is one change by itself.

| Try | Straight | Streets | Kept |
|---|---|---|---|
| None | 1 | 6 | |
| Do not chain the next number if it is several intervals late and came out of turn | 1 | 6 | No. 1007779 was mended already |
| `Hearing` passes over a position that comes within half an interval and does not go on | 1 | 5 | No |
| The same within three quarters | 1 | 5 | No |
| `Hearing` passes over one that is off the beat, does not go on, and is timed within an outage | 1 | 5 | Yes |
| A plain run that fills a silence is no procession | 1 | 5 | No |
| A procession of one run is searched once if it is in doubt | 1 | 5 | Yes |
| Both that were kept | 1 | 4 | |

The ties were settled by reasoning, not by measurement. The first two rules for `Hearing` miss a batch that comes later in the beat, and could make us deaf to a device that speeds up its reports.
With no procession, a backlog would be placed again at each of its positions, where the rule that was kept searches once.

With both, none of 300 simulations and none of 1,000 erratic devices went wrong, and our lag changed the alerts of none of the 1,000. Of the 1,978 journeys of the hardest kind, 4 were wrong before and after.

## The cost

A backlog of under 256 positions that is in doubt and fills its silence now has one search. We did not time that. Positions that come in order reach neither rule.

## A wrong guess

We first read 13000098 as a fault of `Placement`, which had in fact put the position in its hole.
