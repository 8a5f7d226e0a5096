# One differing copy passes for a fault of the clock

The developer, a model, found it while reading an audit in which reviews had moved two right exits by 10 s. Both devices had sent two copies with another place, and no `seq`.

**Cause.** One time with two far places was a fault, so the track after it was judged with a cold filter. That this moved those two exits is likely, and was not shown.

**Fix.** A lone copy of a position that joins up with its neighbours is no fault. The first is judged, as it was live.

**Test.** `RecomputingAsLiveTest.oneCopyWithAnotherPlaceIsNoFault`.

Excusing every lone copy was wrong: trip 6510 of `TroubledTripsTest` then gained a visit from a stuck clock.

## Two copies with neighbouring times

The audit still had wrong visits after that. Its fleets were then put through `replay`, 1,400 devices at a time, once as sent and once in order.
Ten of the 200 noisy devices with no `seq` differed. Each of the four that were read had two differing copies whose times happened to be neighbours, though they had come far apart.
That passed for a second clock, and the cold filter after it moved exits by up to 20 s.

A second clock meets its times one after the other. So neighbouring copies are now a fault only if they also came together, or if there are four in a row. None of the 200 differs any more.
`RecomputingAsLiveTest.norAreTwoThatCameApartThoughTheirTimesAreNeighbours` failed before the change.
