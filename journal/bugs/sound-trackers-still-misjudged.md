# Some sound trackers are still misjudged

The developer of the order stage, a model, found this with `WorkdayTest`. It is still open.
Of 20,000 unused seeds from 2,000,000 on, 86 have a wrong strict alert, where every position lies in a zone of its own.

| Tracker | Wrong trips |
|---|---|
| A counter that skips unevenly, with whole minutes or no times | 48 |
| The same, with finer times | 12 |
| No `seq` | 22 |
| A counter that goes by tens, with whole minutes or no times | 3 |
| A counter that goes by ones, with whole minutes or no times | 1 |

## Cause

These were traced in other seeds, and not in each of the 86.

- A live position comes before a short backlog, and its step is within one and a half usual intervals. Nothing shows a gap, so the backlog is late.
- A counter's first shuffled batch comes before its stride is known.
- Where the stated order fails `StatedOrder`, or a repeat lies beside it, the search still prices steps in usual intervals.

## What is left to try

Holding every position of such devices for 3 s would cure the first two, but would delay all their alerts and take them all off the fast path.
`Steps.ofClock` could learn how even a device's intervals are.

`WorkdayTest.soIsEveryOther` is expected to fail.
