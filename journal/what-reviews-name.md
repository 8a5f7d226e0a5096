# Whether a review names all that it gives up

Subject: Visits and recomputing. Status: current.

## The problem

The manual says that a stretch which a review gives up is named to its operator. Nobody had checked that for every way of giving up.
Reading showed that `Reviewer` drops the name of a fault of the clock if the engine has counted no late position of that device, and three ways in which a name could be lost later.

## How it was measured

[A grid](experiments/StragglersAtSteps.java) has 576 trips. Each has a clock that goes back by 150 s or an hour, leaps an hour, or sticks. The step lies at or near one or three positions that come 20 minutes late and decide an enter.
The trips are live or uploaded, with or without `seq`, at one position in 2, 5 or 60 s. With no `seq` the clock does not stick, so 72 trips are sound. A trip is wrong if its visits differ from those of a twin that had every position in time.
Promise 8 does not cover such clocks, but a wrong trip must be named.

| After this change | Wrong and unnamed | Wrong and named | Right and named |
|---|---|---|---|
| None | 34 | 8 | 27 |
| The track tells whether a position was overtaken | 10 | 32 | 34 |
| A joint that lies beyond the late positions counts as giving up | 8 | 32 | 34 |
| A step back at either end of a gap is a fault, which was taken out again | 5 | 32 | 34 |

The last two steps were counted on the 128 trips that hold their cases, and the whole grid was run again at the end.

- **The count of late positions misleads.** The engine remembers only its last few small gaps. A straggler for an older one counts as a repeat, although it starts a review. So the track is now asked, but only where a name would otherwise be dropped.
- **A joint could be moved in silence.** After a fault, a review begins where its visits and the published ones agree. If that lay beyond the late positions, they changed nothing and nothing was named. It now blames the clock, and so the review across faults gets its turn. That made both trips right.
- **A small step hid in a gap.** The positions on both sides of the gap were still in order of time. A rule that found it made all three trips right, but [spoilt a sound one](bugs/small-step-back-hides-in-a-gap.md). The grid has too few sound trips to show that. So eight trips are wrong and unnamed.

The other five are [the engine's](bugs/stragglers-from-before-a-step-back-pass-for-new.md), and no review gives them up.

## Names that were lost afterwards

A review's stretch had a note of its own, under the millisecond in which it was logged.

| What happened | Why |
|---|---|
| The second of two stretches replaced the first | `replay` logs all its verdicts within a millisecond |
| An erasure of a minute took the name of the whole stretch | The note was dropped if it overlapped the period at all |
| A name outlasted the erasure of its device | A split left it in both halves, and the erasure reaches one |

The notes of [the engine's guesses](naming-guesses.md) had none of these faults. So under rules 6 reviews use those, where mending the old form would have been three more special cases.
The price is that stretches within a minute of each other are joined, and so are the nearest two beyond eight.

## Options that lost

- Naming every fault of a clock. A live clock's step starts a review by itself, and 228 of the grid's right trips had such a review given up.
- Having the engine count such a straggler as late. It cannot tell one from a repeat without the track.

`GivingUpTest` has each case. Ten of them fail without the changes that were kept.
