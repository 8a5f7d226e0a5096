# An uneven batch with no seq was shuffled

The tester of order and rules, a model, showed it on release 0.4.0. A tracker with a right clock posted eight positions oldest first, 1 to 12 s apart. They were judged out of order, so zones got two visits or none.

## Cause

`Tangle` priced each step as a whole number of usual intervals, so a clock that jumped back and forth was cheaper than the truth.

## The fix

`StatedOrder` is asked before any search. [The design](../stated-order.md) has the attempts, figures and costs.

`SoundTrackerTest.anUnevenBatchWithNoSeqKeepsItsOrder` fails without the fix.
