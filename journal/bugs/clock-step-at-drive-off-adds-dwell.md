# A clock step at drive-off added dwell

The tester of the order fixes, a model, found it, and release 0.4.0 has it too. A live tracker that reports seldom while parked had its clock set as it drove off. Up to three parked intervals were added to its open stays.

## Cause

`Timeline` estimated each doubted time as one usual interval, which was still the parked one. It also overlooked a leap of under three such intervals. A step back of under one interval lost that much instead, since the position before was blamed.

## The fix

For a live device, an estimate is at most 5 s later than the position's arrival allows, a leap is measured by our own clock, and the position before is not blamed.

`BriefClockTest.aStepAsItDrivesOffAddsNoParkedIntervals` fails without the fix.

If a steady delay of over a minute on the way here ends at a step that is off the device's beat, that is now taken for a step of the clock. The time is then left out of the stay, and given as `doubtful_s`.
