# The order stage names its guesses

Subject: Order and clocks. Status: current.

## The problem

Two rounds of special cases left the order stage with 85 misjudged trips among 22,000 of four generators, and it said nothing of any. Only reviews, recomputations and imports could name a stretch.
A fault of the engine also skipped a position in silence, and the same catch swallowed a failed read of the zones.

The aim was that no trip is both wrong and unnamed, that no sound trip is named, and that at most 2% of faulty ones are. `NamingTest` asserts that.

## The channel

A guess is a result of a tick, like an alert, and no part of the engine's state. A shard keeps it among its notes, which checkpoints, splits and backups already carry.

| Option | Why |
|---|---|
| One note for each guess, by our time, as reviews have | Lost. A garbled device would add a note with each entry for a day |
| One note for each device and cause, with up to eight stretches | Chosen. Beyond eight the nearest two join, so nothing that was named becomes unnamed |
| A flag on the alerts | Not built. The commonest harm is an alert that is missing |

A failure of the node's own files is now thrown on, and the replica starts again from its checkpoint. With only that change, the script that damages a zone just after a compaction gave all 20 enters.
Any other fault names the stretch from the last believed position to the last that has come, and asks for a review.

## Where to look for a guess

The plan was to name a stretch where the two cheapest orders nearly tie. That was not built. The order is found in at least six places, of which only two have costs, and in the traces of eleven wrong journeys most came from the others.
So `Guesswork` checks the outcome instead. Every event of every trip was logged, and candidate checks were counted over that log. A cell gives the wrong trips that a check names, plus the right ones.

| Check | Of 6,005 journeys | Of others | Kept |
|---|---|---|---|
| Late, though it had come when its hole was left, beside a fault | 1 + 15 | 0 + 3 | Yes |
| A counter skips over three while its clock steps back and ours saw no time | 2 + 0 | None | Yes |
| With no `seq`, the clock goes back after fewer than five positions | 2 + 116 | 1 + 198 | Only for steps under 30 minutes |
| With no `seq`, a late backlog's clock goes back | 1 + 112 | 4 + 3 | Only if the places jump too: 1 + 0, and 0 + 1 |
| Any position is dropped as wild | 0 + 56 | 0 + 511 | Only for runs long enough to prove a clock |
| A late run does not fit its hole | 0 + 230 | 2 + 24 | No |
| The places jump at any step | 3 + 69 | 0 + 387 | No. Uneven intervals look the same |
| Judged against the order of arrival, with a step back | 1 + 18 | 0 + 8 sound ones | No |
| A batch runs ahead of a live clock | 1 + 374 | 0 + 101, some sound | No |

These checks were chosen on the very seeds that the test uses, so their recall there says little. A fairer figure comes from the workdays that the stage misjudged before `LiveOrder`, which no check was fitted to.
The net named 25 of those 62. **It is a partial net.** It cannot see a position that is wrongly taken for a copy, or two neighbours that are swapped.

## What was fixed instead

Naming what could have been judged is no fix, so each wrong seed was traced first. Each change mends its seeds by itself.

| Change | Seeds |
|---|---|
| The pause between two uploads is not learned as the usual interval | Logbooks 61000276, 61004044, 61004316 |
| A device that has paused before is no batch sender whose clock was set back | Logbooks 61000460, 61005160 |
| A pause between two uploads is remembered, though the number is the next | Logbook 3261 |
| One wild time at the front does not stop the clock from ordering later uploads | Logbook 6093 |
| A position just before a sound run is not wild | Journeys 17017353, 61001596 |
| Our clock shows the outage before a restart, also where that looks like a wrap | Journeys 17011947, 17004315 |
| A wrap is no second counter | Journey 61005349 |
| A count that goes on from a held run is no earlier trip | Journey 61000578 |
| A live leap need only begin in its turn. The interval had been measured 10% short | Erratic 30002870, 30000769 |
| A later time is not put within a run that has its number | Erratic 30000233 |

| Generator | Trips | Wrong | Of them unnamed | Named in all |
|---|---|---|---|---|
| Logbooks, all sound | 8,000 | 0 | 0 | 0 |
| Journeys | 6,000 | 1 | 0 | 56 |
| Workdays | 7,500 | 1 | 0 | 4 |
| Erratic trackers | 500 | 0 | 0 | 2 |

So about 50 right journeys are named for each wrong one. Present state is left alone only for garbled runs and for what is dropped. At a doubtful step of the clock the positions are judged, since a device must not go deaf.

## The name must cover the mistake

At first a trip counted as named if any stretch of it was, and `JourneyTest` and `WorkdayTest` let 1% and 2% of their own seeds be wrong in silence. `Scored` now holds each lost, late or swapped position against the named stretches, in all three tests. That showed two trips.

| Trip | What was wrong | What changed |
|---|---|---|
| Journey 61000499 | The position that was lost at a step of a late backlog's clock lay 5 s outside the name | The stretch reaches beyond both ends, since what is missing may be by either clock |
| Journey 383, held up | A clock went back 15 s just after an outage. Our delay lengthened the wait, so two live positions were taken for the outage's last, and nothing was named | The check for a short clock also takes a step that is off the beat and leaves no time for the way |

The first version of that check named a short run that came at its own pace, after the position that it is put before. No sound trip of the generators does that, but a live device whose positions are a few seconds late does, and `TogetherIT` then had a sound truck named. Only the step after shows two clocks. That step alone named a tracker which resends an old place between true ones, as `CasesTest` showed, so the run must also have come at more than one moment. Asking that it came after that position instead lost journey 383, whose next position came last.
Keeping those two positions apart from the one that they seemed to lead up to did not mend journey 383. Runs that are in order of time never reach the search, and a rule to send them there would have been one more special case.

## Garbled runs

With hundreds of runs whose order nothing bears out, the search depended on where the allowance of work interrupted it: 22 of 24 metered runs differed from the unmetered one.
`Garbled` now drops and names them at once, and none of 32 differs. A shuffled backlog also has hundreds of runs, so their number alone cannot decide. The track in the stated order must be no shorter than in the order of arrival.

Keeping every run that came whole was not enough, as a handful of them could still be interrupted amid a search. Only those that simply follow each other are kept.
Small tangles had the same fault. Under an allowance of 20, two of 1,000 journeys changed, and none once a line of up to 256 positions is judged to its end. Two more differed either way, only in when the same positions were judged.
A longer line that needs the search, or one of an operator with a price, can still be sorted afresh after an interruption. No such case is known to differ.

## Wrong guesses

- A run's `size` says nothing of a front that was rebuilt from its row. The check for a short clock named long tracks until it went by their times.
- Remembering every pause before a next number made a wild time of a live device an outage, and seed 601658 of `SimulationTest` failed.
- A gap in a late backlog, at times that another clock has had, named 42 more journeys until steps of the clock were left out.
- Charging a batch for running ahead of a live clock [kept a backlog out of the present](experiments/naming-guesses/batch-ahead-of-its-clock.patch), but brought back no alert. It was one more special case, and was dropped.
