# Repeats before a reboot were judged again

The tester of order and rules, a model, showed it on release 0.4.0. A tracker repeated two or three recent positions and then rebooted. The repeats became epochs of their own, and gave a second visit.

## Cause

`Hearing` kept the repeats as unheard positions, and the first of the new count made up the five that prove them.

## The fix

`Hearing` forgets what it has noted when a position goes on from the front by time and place, and is not told of known repeats that have a time. `Strays.repeatsIn` takes such runs out of the line too.

`OddCounterTest.repeatsJustBeforeARebootAreNotJudgedAgain` fails without the fix.

The filter on the line was tried alone first, and left two of the test's five cases wrong.
