# No speeding was raised at one fix a second

The tester of plain use, a model, showed it on release 0.4.0. With no speed and a position every second, 43 and 90 km/h in a yard of 20 raised nothing.

## Cause

The whole allowance for noise was taken off each step, however short.

## The fix

Steps of under 5 s are also measured from a place 5 to 10 s back, if the stay had begun by then.

`SpeedingTest.briefStepsAreMeasuredTogether` fails without the fix.

A device that moves in a zone with a limit keeps two more places in memory. A pass of under 6 s is still measured step by step.

The tester of the order fixes, a model, then showed false alerts: one shift of the place, or a clock set back by 18 s, counted for several positions in a row. The last step must now be above the limit too, which `SpeedingTest.oneShiftOfThePlaceOrTheClockIsNoSpeed` covers.
That reopened the bug for trackers whose positions share whole seconds, so their step is now measured from the first position of the second before. The filter also holds the place between some such positions, which had ended the trail. The same test now has 2, 5 and 10 positions a second.
