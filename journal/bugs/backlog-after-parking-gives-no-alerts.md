# A backlog after parking gave no alerts

The tester of order and rules, a model, showed it on release 0.4.0. A tracker with no `seq` reported every 25 s while parked, and lost its link for 34 s as it drove off. The two visits in its backlog got no alerts.

## Cause

By the parked interval nothing was missing, so no hole was kept, and the backlog was let go of as copies.

## The fix

A step of 20 s and 50 m or more that leaves a rest, or follows one that did, is a possible hole. It waits 3 s and is remembered for a late backlog. It adds nothing to `unobserved_s`.

`SoundTrackerTest.anOutageThatIsShorterThanTheIntervalAtRestIsAwaited` fails without the fix.

A slow tracker with no `seq` now has its first two alerts after a rest 3 s later, and keeps up to two more outages in memory for a day at each departure.
