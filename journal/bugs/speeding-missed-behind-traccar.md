# Speeding was missed behind Traccar

The tester of known bugs, a model, showed it on release 0.4.0. A van at 25 m/s, which Traccar passed on as knots, got no `speeding` under a limit of 13.9 m/s.

## Cause

The unit was guessed from the sender, and nothing compared the speed with the places.

## The fix

A row marks a speed whose unit is a guess, and `Speeding` lets the track overrule it. [The design](../guessed-speeds.md) has the options and costs.

`SpeedingTest.theTrackDecidesWhereAUnitIsAGuess` covers it.
