# A late backlog with no times gave a false stay

The tester of known bugs, a model, showed it on release 0.4.0. A van uploaded exactly its missing numbers late, and was switched off. A minute later they were judged as a new epoch, which left it inside its depot.

## Cause

A run with no times was never sure to be late, so it was held for a minute. By then its small gap had been forgotten, and the only place left was ahead.

## The fix

A run whose numbers lie within a remembered gap, and above the first three, is late at once.

`OddCounterTest.lateNumbersWithNoTimesThatFillAGapAreNoNewCount` fails without the fix.

The backlog's own visit is not recovered, since nothing dates it.
