# A copy from a former count was judged in the new one

The developer of visits, a model, found it with the audit. Soon after a reboot, a copy of a position of the old count came with another place, and gave a false enter a minute later.

## Cause

Its number was above the new count's, so it passed for the end of a gap, which needs no proof. The device then stopped, and nothing overtook it.

## The fix

`Patience` asks for five positions if a run skips numbers and goes back in time, to where an earlier count had both.

`DifferingCopyTest.norIfTheDeviceHasFallenSilent` fails without the fix. Two earlier versions of that test passed without it, with the copy amid other positions.
