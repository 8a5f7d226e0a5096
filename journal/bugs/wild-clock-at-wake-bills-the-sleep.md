# A wild clock at waking billed the sleep

The tester of erasure, a model, showed it on release 0.4.0. A van woke with its clock 20 years back, and that was set right during a stay of 25 s. The stay was billed with the 5.7 hours of sleep before it.

## Cause

Wild times go on from the last sound one at the usual interval. The sleep showed only when the clock came back, and was put at that moment.

## The fix

If the device was live when its clock came back, the sleep lies before the wild clock. Only the stays that were open then get it.

`BriefClockTest.aSleepBeforeAWildClockCountsOnlyForTheStaysThatItLiesIn` fails without the fix.

Dating the first wild position by our clock was rejected on paper, since it may be the first of a backlog. A clock that is set right before three of its positions have been believed is not covered.
