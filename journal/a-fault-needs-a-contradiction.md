# A fault needs a contradiction

Subject: Order and clocks. Status: current.

Release 0.6.0 weighed how cheaply each order could be explained, and a clock that was set back was sometimes cheaper than a poor link. In the gate of sound trips, whose trackers have no fault, it failed 937 of 30,000. Now a device whose numbers and times have risen together is doubted only on [stated grounds](../docs/internals/clocks.md#a-fault-needs-a-contradiction).

## What was tried

The prototype set aside whatever fitted the past, before the search. That left 124 of 20,000 trips with wrong alerts under strict rules, but failed 22 of 870 tests of order, most of them of faulty clocks. A clock that is set back also fits the past at first.

What is built has three parts:

- A position with both a number and a time goes into its gap at once (`SoundPast`, `Latecomers`).
- The rest go through the search, whose answer stands only if `Relapse` finds a ground for it.
- A look-up tells a saved position that contradicts a new one from one that is merely elsewhere.

No test of a faulty clock fails with that. Of 30,000 trips that had not been used in tuning, 28 had wrong alerts, and none of those was a position in time that went unjudged. One had both `seq` and times. Those seeds then led to a last round of changes.

## What did not work

- Honouring the search's word that one run follows another. It is the very guess that was wrong.
- Taking any run from before the first position for late. That broke trackers that reboot and step their clock at once.
- Excusing a position near the middle of a steady step. A clock that is set back by half an interval puts all its positions there, so most of them must also lie off the way.

## What is left

[A backlog with only a number or only a time](bugs/a-backlog-at-its-own-pace-passes-for-live.md) can still pass for live.

The whole gate then failed 17 of 9,000 new trips, from seed 700,001, and no check of timely alerts. Four of those had both `seq` and times, and two of the four got a false epoch (701845, 708785), for a cause that has not been traced.
[A long outage on a real node](bugs/the-257th-held-position.md) still goes wrong for some devices.
