# One differing copy passes for a fault of the clock

The developer, a model, found it while reading an audit in which reviews had moved two right exits by 10 s. Both devices had sent two copies with another place, and no `seq`.

**Cause.** One time with two far places was a fault, so the track after it was judged with a cold filter. That this moved those two exits is likely, and was not shown.

**Fix.** A lone copy of a position that joins up with its neighbours is no fault. The first is judged, as it was live.

**Test.** `RecomputingAsLiveTest.oneCopyWithAnotherPlaceIsNoFault`.

Excusing every lone copy was wrong: trip 6510 of `TroubledTripsTest` then gained a visit from a stuck clock.
