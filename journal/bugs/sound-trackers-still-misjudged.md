# Some sound trackers were misjudged

The developer of the order stage, a model, found this with `WorkdayTest`, where every position lies in a zone of its own. Of 20,000 seeds from 2,000,000 on, 86 had a wrong strict alert. Of 20,000 unused seeds from 7,000,000 on, 9 did with the first fix. Its part for counters that skip was [undone](waits-of-skipping-counters-fill-the-heap.md), and 60 of 20,000 from 200,000 on were then wrong. With it back, and the fixes below, 2 of 20,000 unused ones from 300,000 on are.

## Cause

A position overtook others, and nothing showed a gap. With no `seq`, or one that skips unevenly, a gap was measured in usual intervals. Those say little if the device's intervals are uneven, its rate has just changed, or its times are coarse.
A counter that skips was also taken to have a stride after eight like steps, whatever steps of one lay between them, and lost its habit whenever one step happened to have time for each number.

## What was fixed

`HiddenGaps` has such a position wait 3 s unless it keeps a steady beat. [Waiting for hidden gaps](../waiting-for-hidden-gaps.md) has the options and the cost. A step of one forgets a stride, and only a close agreement ends the habit.
Positions that came in order, and end with a live one, are never searched for another order.

`WorkdayTest.soIsOneWhoseGapsAreHidden` was an expected failure.
Four of the 86 were the test's own mistake. It expected a tracker with no times to be billed for the time before its first batch arrived.

Later sweeps showed rarer causes, and `WorkdayTest.soIsOneWith` has a seed for each. A run was chained past another that had a wait of its own. A live position at a turning point seemed to have cut in from another clock, and a hairpin seemed too sharp to drive. With over 24 held runs, the counter seemed to leap where some were left out.

## What was left

With no `seq`, a position could still overtake others with a step that kept an even beat, and a recording did not wait at all. [Waiting for hidden gaps](../waiting-for-hidden-gaps.md#a-step-that-keeps-the-beat) has both fixes, which `OvertakenTest` and `HiddenGapTest` check.
