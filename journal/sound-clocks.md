# One test of the saved track says whether its clock is sound

Subject: Visits and recomputing. Status: current.

## The problem

Reviews erred both ways. They trusted wrong times that no counter exposed, and so changed 96 of 2,000 trips that had a wrong clock and no late position. And they never overruled the engine,
so a shuffled backlog that it took for a new clock corrected nothing: 23 of 14,000 sound trips ended wrong. [The first design](correcting-visits.md) had traded one error against the other, with the engine's doubt as a veto.

## The rule

However late its positions came, a sound track joins up once it is sorted by time. With a wrong clock it leaves off at one time and goes on at another. `ClockFaults` looks for that in the counter, and where there is none in the arrivals:
a position came just when the next was due, though by their times nothing follows the last and nothing leads up to it. A backlog comes faster than that.

The engine's doubt now only says where to look. It spans both clocks, and the starts of the stays that were moved. A review first judges all of that as if the clock were sound. If the track has a fault, or the review's own engine doubts too, it leaves that stretch alone as before.

## What each step gained

The samples grew as the errors fell. Each row has the steps above it.

| Step | Wrong clock, nothing late: trips changed | Sound and late: trips wrong |
|---|---|---|
| Before | 96 of 2,000 | 23 of 14,000 |
| Arrivals stand in for a counter, and a doubt may be overruled | 34 of 2,000 | 4 of those 23 |
| The window has the rows that came beside its own. A backlog that was never live is run at our time | 11 of 3,000 | 2 of those 23 |
| A track that a fault has cut is judged only if something in it was delayed. Wider tests of the counter | 5 of 4,000 | 10 of 6,000 |
| Those tests narrowed. A track that came wholly at its own pace is not run | 13 of 6,000 | 1 of 8,000 |
| The very next number, coming next, is proof by itself | 3 of 8,000 | |
| A lone position from before the first waits up to a minute for the next. A silence of exactly three intervals is unseen too. A count that a restart explains is no fault | 0 of 10,000 | 0 of 6,000 |

On trips that had played no part, 0 of 2,000 and 1 of 2,000 were wrong. In that one the engine had judged old rows as the present and then waited, without end, for proof of a restart. A review now does not wait for that.
On the next such trips it was 1 and 0. That device had a wrong time at its second position, before any rhythm was known, so coming just halfway between two live positions now counts too.

## Wrong guesses

- That the archive cannot tell a bad clock. It can, but a window that is chosen by the device's times hides the evidence: a position that is timed an hour early has the rows that expose it an hour away.
- That a number which fits a hole elsewhere shows a stray. With reboots and lost positions, numbers fit holes by chance.
- That a gap with time enough for its numbers is innocent. After a stuck counter every gap has, so leaps of an hour got back into bills. That is the fifth row.

## What cannot be decided

With no counter, a position with a wrong time that comes alone, out of rhythm, and is timed where it could have been, is the same input as a late one. It is taken for late.
A backlog with no counter that comes at its original pace, and joins neither neighbour, is the same input as a clock that was set back, and is taken for that.

## Long histories

A stretch of over 250,000 positions was given up, so `send --wait` failed even for a history that was only sent again. Passing over exact copies would have been less work, but would then report success for a history that had failed the first time too.
A review now halves the stretch until it fits, and its verdict leaves the rest in the dossier.
