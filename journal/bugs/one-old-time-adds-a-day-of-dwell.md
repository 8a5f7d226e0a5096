# One old time added a day of dwell

The tester of order and rules, a model, showed it on release 0.4.0. One position of a live tracker with no `seq` was a day behind. A stay of 40 s got a linger, and a dwell of 86,440 s.

## Cause

The lone position was followed as a new clock, which moved the stay's start back. That also forgot the pace, so the step forward passed for a silence.

## The fix

The position is still judged, since it lies on the way. The step forward [undoes the step back](clock-briefly-behind-adds-dwell.md).

`BriefClockTest` fails without the fix.
