# A position that a backlog has lost is a small gap

Subject: Order and clocks. Status: current.

Release 0.7.0 [narrowed this rule](bugs/retried-part-of-a-backlog-is-late.md).

## Problem

Five of six backlogs in the storm have lost a position. What was left of an outage kept the outage's wait, and every wait for backlog starts again while backlog is being refused.
So all that lay behind a loss was held until the whole storm had drained, and a minute more. In [GapCost](experiments/GapCost.java), 61% of the storm's rows were held at once.

## The rule

A `Gap` notes which of its two neighbours have come in a backlog, and when the later did. Once both have and at most three positions are missing, it waits 3 s from then.

That wait still stands while backlog is refused, unless the two neighbours were neighbouring rows of the batch. Otherwise a request that we refused could hold the missing rows, and our own delay would make them late.

| Option | Outcome |
|---|---|
| Any remainder of three or fewer waits 3 s, whatever is refused | Not taken. It gives up the last rows of a backlog whose final part is 4 s behind, and rows that we refused ourselves |
| Neighbours count as together if they came within 0.5 s | Built first. Two tests failed, rightly: a gateway with concurrent requests has one row of a device in each, and the one between can be the one that we refused |
| **Neighbours count as together if they are neighbouring rows** | Chosen. One loss in 15 lies at the end of a part, and waits out the refusal |
| Only a loss that an upload passes over counts | Not built. It would spare slow shuffles, but the contract asks only that both neighbours have come |

## What it gains by itself

The storm's devices alone, at scale 0.01 or 0.02, on one thread. The builds took turns at each tick, and each figure is from the third pass of one run on a shared machine.

| | Before | After |
|---|---|---|
| Most rows held, if the backlogs come in 12 s | 60% | 37% |
| The same in 72 s | 61% | 34% |
| A device's checkpoint, three quarters of the way through | 4,500 B | 3,300 to 3,500 B |
| ns a position, in 12 s; in 72 s | 1,213; 1,372 | 1,250; 1,521 |

So it saves memory and time to the alert, and costs 3 to 13% more CPU until [the short ways](positions-in-step.md) are added. A third of the backlogs come newest first and must be held whole, so about 30% is the floor.

The whole of `storm` at scale 0.02 gives as many alerts as before, with no wrong visit either way. Late positions rose from 1,312 to 1,329. I take those to be live stragglers that used to land behind a held backlog.

## What it costs

- **A shuffled backlog that takes longer than 3 s now loses alerts.** Its holes narrow to three positions long before it is whole. The visits are corrected, as for any late position. `docs/concepts/order.md` says so.
- **The storm's last alert still comes a minute after the drain.** About 0.7% of backlogs lose their first or their last row. One neighbour of that gap is a live position, so it cannot be told from a part that is yet to come. The target of 75 s needs a drain of 15 s, or a change to the contract.

## Wrong guesses

- I expected the reference model to need only the rule. It also needed to know which position opened a gap as backlog, and the engine had marked the wrong gap where a position with no fix lay next.
- With no `seq`, the long wait had been hiding a fault. In journey 61004926 a live position by a clock that had strayed joined the end of a backlog, and only the positions that came in the next minute showed it.
  I first blamed the position that opened the gap, and then runs that were not plain. The cure was to keep the long wait while any two held runs meet with nothing missing between them.
  The same trip with no loss would presumably go wrong unnamed. That was not tried.
- Seeds 1 to 1,300 of `theEngineAgreesWithTheReferenceModel` had four mismatches, none among those that CI runs. Seeds 415 and 711 failed with this rule off too, and 711 has since been fixed.
  Seed 590 was this rule's: a repeat from just before a position with no fix passed for a gap's neighbour.
  Of seeds 1,500 to 4,499, three still differ. [None was this rule's fault](bugs/five-seeds-of-the-simulation.md).
- In seed 1074 only one exit's noise differed, by a metre, and I took that for harmless. It was a fault of this rule, seven minutes earlier. A straggler made the search leave a held position out of the line for a moment, and the gap round it passed for a loss whose wait was over.
  A gap is now no loss while any held run lies in it.
