# A right speed was overruled by the track

The tester of the order fixes, a model, found this regression of [an earlier fix](knots-under-okhttp-give-false-speeding.md). A van pulled away and stated 43 km/h twice under a limit of 20, and got no `speeding`.

## Cause

A speed whose unit was a guess was compared with the mean speed since the last position, which is far lower after a start. The mark did not say which unit had been guessed, so even a speed that was read as knots, and cannot be too high, was overruled.

## The fix

The first fix stopped marking OsmAnd queries that are read as knots, which left the bug behind Traccar. The mark now names the unit, and `Speedometer` chooses between the two readings only by the way between two positions that both state a speed.

`SpeedingTest.aStartFromRestIsNoSignOfAnotherUnit` covers both units. It uses the new mark, so it was not run on the old code.

Metres a second that were read as knots need one more position if the device was standing before.
