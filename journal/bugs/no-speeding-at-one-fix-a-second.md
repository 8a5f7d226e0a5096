# No speeding was raised at one fix a second

The tester of plain use, a model, showed it on release 0.4.0. With no speed and a position every second, 43 and 90 km/h in a yard of 20 raised nothing.

## Cause

The whole allowance for noise was taken off each step, however short.

## The fix

Steps of under 5 s are also measured from a place 5 to 10 s back, if the stay had begun by then.

`SpeedingTest.briefStepsAreMeasuredTogether` fails without the fix.

A device that moves in a zone with a limit keeps two more places in memory. A pass of under 6 s is still measured step by step.
