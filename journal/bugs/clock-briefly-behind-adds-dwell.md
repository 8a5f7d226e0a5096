# A clock that was briefly behind added dwell

The tester of order and rules, a model, showed it on release 0.4.0. A live tracker was 2 h behind for three positions, or for the first after a reboot. A stay of 60 s was billed as 2 h.

## Cause

`Timeline` remembered a step of the clock only if it was of over a year, or into our future. The way back from any other needed a live pace, which the step had just reset.

## The fix

Every step is remembered, and a later one of the opposite size undoes it. For a device that is not live, that holds only for twelve intervals, so a recording [keeps its later sleeps](sleep-after-clock-set-back-is-not-billed.md). The time that a step is taken to have lasted is also bounded by our clock, and leaves out what the rest of its batch spans.

`BriefClockTest` fails without the fix.

The first version allowed the two steps to differ by a minute and three intervals. In 6 of 2,000 generated trips that was too little, because the first step was guessed across a batch or a change of rate. With five minutes more and the bound, 2 are left. A recording that sleeps for just that long, that soon after its clock was set back, now loses the sleep.
