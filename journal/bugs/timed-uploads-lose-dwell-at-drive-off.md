# Timed uploads lost dwell at drive-off

The tester of bills, a model, found this regression of [an earlier fix](clock-step-at-drive-off-adds-dwell.md). A gateway uploaded every 5 to 15 minutes, all clocks were right, and 31 of 60 exits lost up to 10 minutes.

## Cause

The parked positions all waited equally long in the gateway, so they seemed live. The first one on the move waited less, which passed for a clock that was set on.

## The fix

A step of under three usual intervals is a new clock only if it leads from our present into our future. No delay can do that. A clock that was already wrong by over a minute is still billed for such a step.

`BriefClockTest.aPositionThatWaitsLessInAGatewayIsNoStepOfTheClock` fails without the fix.
