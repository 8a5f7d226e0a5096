# Speeding was raised below the limit

The tester of order and rules, a model, showed it on release 0.4.0. A truck at 50 km/h got `speeding` under a limit of 13.89 m/s.

## Cause

The speed was rounded to 0.1 m/s, and the limit was not.

## The fix

Both are rounded alike.

`SpeedingTest.aSpeedThatIsRoundedUpPastItsLimitIsNotAboveIt` fails without the fix.

A speed that is under 0.1 m/s above the limit can now pass.
