# Late alerts repeated a stay that was logged

The tester of recorded runs, a model, found it, and release 0.4.0 has it too. A tracker with no `seq` sent a late backlog in two parts, the older last. One stay got a second enter and exit, marked `late` and dated within the first.

## Cause

The search put two of the positions in a later gap, by their places. The device had been in no zone since that gap began, so their visit was logged.

## The fix

`Past.takeLate` gives a run with no `seq` to the gap that its own times and places fit, if there is one.

`StalledLinkTest.theOlderPartOfABacklogRepeatsNoStayThatWasLogged` fails without the fix. The tester's script was not run again.
