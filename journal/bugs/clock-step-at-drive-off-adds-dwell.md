# A clock step at drive-off added dwell

The tester of the order fixes, a model, found it, and release 0.4.0 has it too. A live tracker that reports seldom while parked had its clock set as it drove off. Up to three parked intervals were added to its open stays.

## Cause

`Timeline` estimated each doubted time as one usual interval, which was still the parked one. It also overlooked a leap of under three such intervals. A step back of under one interval lost that much instead, since the position before was blamed.

## The fix

For a live device, an estimate is at most 5 s later than the position's arrival allows, a leap is measured by our own clock, and the position before is not blamed.

`BriefClockTest.aStepAsItDrivesOffAddsNoParkedIntervals` fails without the fix.

The first version also took the end of a steady delay for a leap, which [lost dwell behind gateways](timed-uploads-lose-dwell-at-drive-off.md).
