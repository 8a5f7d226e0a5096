# A failover's garbage refused job zones, and new standbys overfilled heaps
- **Found by:** a developer of release 0.7.0, a model, in the first run of [the memory plan](../memory-plan.md) under `platform` at scale 1. No release had the refusal.
- **How it showed:** Just after a rack's loss, a small operator's job zone was refused for `memory`, which ended its generator. One survivor had shown about 85% of its heap as live, and 77% ten seconds later. Three full collections of 1 s came soon after a node had taken on several engines.
- **Cause:** The live heap follows one or two rounds of marking behind, which is 4 to 8 s here and longer on a starved node. So it still had the standbys that had made way, and did not yet have an engine that was just loaded. That engine no longer counted as reserved either.
- **Fix:** New devices and job zones are refused at 85% only once that has lasted for 30 s, and at once from 90%. A new standby must fit beside today's engines and the most that the rest of the heap has been within 15 s.
- **Cost:** On a heap near 80%, standbys begin later, and fewer do.
- **Test:** `MemoryRulesTest.aHeapThatIsTightOnlyInPassingStopsNoNewDevices` and `EngineRoomTest.anEngineCountsBeforeTheLiveHeapShowsIt`.
