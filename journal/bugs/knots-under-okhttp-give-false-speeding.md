# Knots under OkHttp gave a false speeding

The tester of known bugs, a model, showed it on release 0.4.0. A van at 20 knots, whose app sent OkHttp's own `User-Agent`, got `speeding` at 20 m/s.

## Cause

The unit was guessed from the sender, and nothing compared the speed with the places.

## The fix

A row marks a speed whose unit is a guess, and `Speeding` lets the track overrule it. [The design](../guessed-speeds.md) has the options and costs.

`SpeedingTest.theTrackDecidesWhereAUnitIsAGuess` and `OsmAndTest.aSpeedWithNoUnitIsMarkedOnceEveryNodeCanReadThat` cover it.
