# A round trip that was judged at once overtook a late visit that waited

- **Found by:** a model that read [the rule for margins](../late-visits-that-end-in-a-margin.md). Seed 1,204 of `SimulationTest` had shown a narrower case.
- **How it showed:** a truck's late visit waited, since the truck stood in the margin. One position was lost, and those after it were held. They held a trip away and back into the zone. The truck got its own enter, and the earlier visit no alerts. Before that rule it had them.
- **Cause:** `OpenEnds` was asked after each arrival or wait, and not between the positions of a run that is released. By then the device had been in the zone since.
- **Fix:** `Front.resume` asks after each position, and has the backlog read there and then. If credit runs out meanwhile, the release stops until the reading is done. The reference model asks at the same moments.
- **What is left:** a truck that is beyond the margin only for positions which the filter holds as possible glitches, and is back inside when they are believed, as in seed 1,204. A review adds that visit.
- **Test:** `OpenEndsTest.alsoIfItIsBackInsideBeforeAnyOfItsTripIsJudged`.
