# A review merged two clocks by time

The tester of bills, a model, found it. Trucks with no `seq` and uneven intervals had their clocks set back by two minutes. A review then split or shortened right visits of 29 in 100, and of 25 in release 0.4.0. Counters that skip had the same bug until [their own fix](restarted-counter-voids-sound-track.md).

**Cause.** With no counter, `ClockFaults` went by the rhythm of arrivals, and these have none.

**Fix.** A clock that keeps pace with ours, goes back and keeps pace again is a fault. The tester's script then gave 0 in 100.

**Test.** `ReviewsKeepRightVisitsTest.twoClocksAreNotMergedThoughTheirIntervalsAreUneven` has 79 visits for 60 without it.

The first try asked for three positions of the new clock, and left 66, since a live review can come after one or two. Two now suffice, and after one that seems to drive on the review waits up to a minute.

**Cost.** Late positions that are sent at just the pace at which they were taken, with no live one between, pass for a new clock.
