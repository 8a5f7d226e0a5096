# Open: a round trip that is judged at once overtakes a late visit that waits

- **Found by:** a model that read [the rule for margins](../late-visits-that-end-in-a-margin.md). Seed 1,204 of `SimulationTest` had shown a narrower case.
- **How it shows:** a truck's late visit waits, since the truck stands in the margin. One position is lost, and those after it are held. They hold a trip away and back into the zone. The truck gets its own enter, and the earlier visit no alerts. Before that rule it had them.
- **Cause:** `OpenEnds` is asked after each arrival or wait, and not between the positions of a run that is released. By then the device has been in the zone since, and a late visit would put the pair's alerts out of order.
- **What to try:** stop the release in `Front.resume` when an open end is over, as when credit runs out, so that the backlog is read first. The end of a file and a retirement must then resume it, and the reference model must read after each position. It was not built.
- **Why the rule stayed:** on 700 seeds with many outages it ended 21 false exits and cost three real visits their alerts, one of them in this way. A review adds the visit.
- **Test:** `OpenEndsTest.alsoIfItIsBackInsideBeforeAnyOfItsTripIsJudged`.
