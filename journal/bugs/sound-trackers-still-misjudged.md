# Some sound trackers are still misjudged

The developer of the order stage, a model, found this with `WorkdayTest`, where every position lies in a zone of its own. Of 20,000 seeds from 2,000,000 on, 86 had a wrong strict alert. Of 20,000 unused seeds from 7,000,000 on, 9 did with the first fix. Its part for counters that skip was [undone](waits-of-skipping-counters-fill-the-heap.md), and 60 of 20,000 from 200,000 on are now wrong.

## Cause

A position overtook others, and nothing showed a gap. With no `seq`, or one that skips unevenly, a gap was measured in usual intervals. Those say little if the device's intervals are uneven, its rate has just changed, or its times are coarse.
A counter that skips was also taken to have a stride after eight like steps, whatever steps of one lay between them, and lost its habit whenever one step happened to have time for each number.

## What was fixed

`HiddenGaps` has such a position wait 3 s unless it keeps a steady beat. [Waiting for hidden gaps](../waiting-for-hidden-gaps.md) has the options and the cost. A step of one forgets a stride, and only a close agreement ends the habit.
Positions that came in order, and end with a live one, are never searched for another order.

`WorkdayTest.soIsOneWhoseGapsAreHidden` was an expected failure.
Four of the 86 were the test's own mistake. It expected a tracker with no times to be billed for the time before its first batch arrived.

## What is left

Those that were traced, in other seeds, overtake others with a step that is on the beat by chance. Only holding every position of such devices would cure that. The 9 were not traced one by one.

`WorkdayTest.soIsEveryOther` is expected to fail.
