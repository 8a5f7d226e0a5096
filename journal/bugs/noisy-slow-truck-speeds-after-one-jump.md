# A noisy, slow truck was speeding after one jump

The tester of bills, a model, found this regression of [an earlier fix](no-speeding-at-one-fix-a-second.md). Of 100 trucks at 17 km/h under a limit of 20, 41 got `speeding` after their clocks were set back by 18 s.

## Cause

The jump raised the mean speed for as long as it lay in the trail. The only guard was the last step, and a metre of noise often puts that above the limit.

## The fix

The older and the newer part of the trail must each be above the limit too, with an allowance for noise. A jump lies in only one of them.

`SpeedingTest.norIfNoiseMakesSomeStepsFast` fails without the fix.
