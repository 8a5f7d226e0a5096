# A reboot with a skipping counter gave a false silent

The tester of the order fixes, a model, found this regression of [an earlier fix](clock-set-back-in-a-pause-stays-silent.md). A tracker whose counter skips rebooted with its clock five minutes back, and was called silent while it reported. So was one whose fast clock leapt ahead and came back.

## Cause

`OtherClock` took the new positions for backlog, in two ways. Where a counter skips, any lower number "agrees" with any earlier time. And a leap ahead leaves a gap in the device's times, into which the positions fall when the clock comes back.

## The fix

A skipping counter that goes back is no evidence of a backlog. Nor is a gap that our own clock did not see pass.

`WrongClockSilenceTest.norHoweverItCountsAndSendsAsItsClockSteps` tries 432 such trackers, and fails for every kind of counter without the fix. The first change alone left 42 of them wrong.
