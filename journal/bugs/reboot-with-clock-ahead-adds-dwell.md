# A reboot with the clock ahead added dwell

The tester of order and rules, a model, showed it on release 0.4.0. A live tracker rebooted with no pause, and its clock was then 2 h ahead. A stay of 60 s was billed as 2 h.

## Cause

At a restart only the time tells how many positions are missing. `Timeline` then took that many intervals, which was the whole leap, for time that had passed.

## The fix

No more positions count as missing than our clock saw time for.

`BriefClockTest` fails without the fix.

That left 35 of 2,000 generated trips with a wrong dwell, mostly of trackers that had sent fewer than three batches and so had no live pace. A device whose newest position showed our own time now counts as live here.
