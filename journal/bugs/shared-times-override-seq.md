# Shared times overrode a sound counter

The tester of order and rules, a model, showed it on release 0.4.0. Trackers at 5 Hz with times in whole seconds posted shuffled batches, and 8 of 40 got false epochs.

## Cause

Runs that shared a time were searched as a tangle of counts. A shuffled batch could also teach a habit of skipping, if three of its rows rose by chance.

## The fix

A plain order that [makes a track](../stated-order.md) stands. The guard against learning a habit from a batch now holds for every device, and not only for new ones with times.

`SoundTrackerTest.theCounterOrdersAShuffledBatchWhosePositionsShareTheirTimes` fails without the fix.

A counter that truly skips, and sends short batches, is learned one wait later.
