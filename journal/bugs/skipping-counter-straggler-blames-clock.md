# A straggler of a counter that skips was blamed on the clock

The tester of bills, a model, found it. A recomputation left 9 of 20 vans that count by tens unjudged.

The script is right with [the fix for counters that skip and restart](restarted-counter-voids-sound-track.md), whose cause it probably shares. A further change to `ClockFaults.isJoined` made no difference, and was taken out.
`RecomputingAsLiveTest.aStragglerOfACounterThatSkipsIsNoFault` has the same trips, but has not been seen to fail.
