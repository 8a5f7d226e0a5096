# Placing a backlog by our own clock

Subject: Visits and recomputing. Status: current.

## The problem

A live device's clock steps once, and some stretches of its trip come late. A review placed those by their counter, or by their times within a sound stretch. With no `seq`, a time that the clock had passed twice had no place, and a step within a gap looked like a silence.
Of stories 0 to 299 of `TwinsTest`, 11 ended wrong outside any named stretch, and 23 more were named.

## Options

| Design | Wrong and unnamed | Named |
|---|---|---|
| Save each row's epoch and shift as the engine judged it | Not built. The engine never places a late row, and those are the ones in question | |
| Fit each chain of late positions into a gap, by how far the clock was ahead at either end | 4 of those 34 | 8 |
| Also publish such a run where its control differs from the record, and look for steps within gaps | 3 | 6 |
| **Also choose the fits together, so that chains which came in a row go on from each other** | 1 | 2 |

The last has 4 wrong and unnamed, and 2 named, among stories 0 to 499. Two of the four were then cured: a counter that restarts within its gap no longer rules that gap out, and a clock that is seen to go back is no longer overruled.
In the other two [the live engine took the backlog for a restart](bugs/clock-steps-amid-late-positions.md), which is fixed too.

## How it works

`ArrivalClock` calls a position live if it came as long after its neighbour as it was taken. Each gap between live positions then has one or two leads, and a chain fits by a lead if that puts all of it inside the gap.
A fit gains signs by meeting an end of the gap or the chain before it: one usual interval later, within reach, by the next number, or at the same place. The path with the most signs wins, and a tie is named as a guess.

Stories 74 and 83 were thought to be undecidable, as their gaps have two long intervals. But only one choice leaves an ordinary step where the clock stepped. A step that lies within one of two sleeps, as in story 197, is still a guess.

## What failed

The first version went round the review for a step within a gap. A recomputation then undid the result, since it saw a sound track. Such a step is now a fault for both.
