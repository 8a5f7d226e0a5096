# A fast clock got a false silent after a backlog

The tester of order and rules, a model, showed it on release 0.4.0. A tracker 70 s fast once sent a backlog. When it later slowed to one position in 15 s, it was called silent under a limit of 20 s.

## Cause

One stored position showed our time, so the device was taken to keep it. Every held position was then refused as being in the future.

## The fix

A position in our future is refused only if it has also leapt ahead of the last live one.

`WrongClockSilenceTest.norIfItIsFastAndABacklogOnceShowedOurTime` fails without the fix.
