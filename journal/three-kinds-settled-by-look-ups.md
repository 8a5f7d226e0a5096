# Three kinds of wrong journey that look-ups settle

Subject: Order and clocks. Status: current.

## The problem

[The search](the-likeliest-way.md) left six kinds of wrong journey, each with a fix to try. These are three of them: retries that were judged twice, one or two positions lost just before an outage, and positions lost after a wild time.

## The tries

These are wrong journeys among the search's 1,500 or so hard seeds, with the wrong ones from `-Dseed=15000001` added. The fixes were made for those seeds, so the numbers flatter. No fresh seeds were drawn. Each row is one change by itself.

| Kind | Try | Straight | Streets | Kept |
|---|---|---|---|---|
| | None | 14 | 30 | |
| Retries | Look up one that lies in a judged run, though it keeps the front's rhythm (13004850) | 13 | 29 | Yes |
| | Look up one that lies in a late run, but off its beat (15017541, 15009957) | 13 | 28 | Yes |
| | A position that is found to be a copy is not noted as unheard (15005459) | 13 | 29 | Yes |
| | A run that is found to be a replay no longer counts among the unheard (15013423) | 13 | 29 | Yes |
| Before an outage | Keep one or two seeming copies while the hole after them is open | 14 | 25 | No |
| | Look them up when the silence ends | 14 | 30 | |
| | Under three positions show another clock if all are far from the old track | 14 | 29 | |
| | Both of those | 14 | 26 | No |
| | Under three show it if each has the verdict `NEW` | 14 | 29 | |
| | That, with the look-up when the silence ends | 14 | 25 | Yes |
| Wild time | Positions that go back from it are no proof of it | 20 | 34 | No |
| | It needs five such positions, not three | 12 | 28 | No |
| | A part of a run that fills a gap makes no replay of the rest | 12 | 28 | Yes |
| | All that were kept | 8 | 18 | |

The kept ones broke no hard seed, and none of 500 simulations or 2,000 deafness runs. The 1,978 hardest journeys went from 11 wrong to 10.

## Why these

- Keeping the seeming copies mends as many as the look-up. But while they are held, each live position waits half a second, and they come out as late at best. After a look-up they are mostly judged in their turn.
- With no proof, a wild time that the search has put in its true place holds up all that follows it. Eight journeys broke, and the two that we traced were never heard again. Asking for five adds nothing to the fix that was kept.

## Wrong guesses

- We meant to look up whatever the search can reach only by a break. The traces showed that the search never decided on these retries, so we did not build that. They are now looked up as they come.
- We took the retries for one kind. They had four causes, and two were in `Hearing`.
- We blamed the wild time for being judged too soon, but it was judged in its true place. It left a gap in the saved times. The start of the backlog filled that gap, which made it look like a replay, and the live positions before it in the run were dropped with it.
