# Overload costs some of the full rate, and slows a quiet operator
- **Found by:** the developers of release 0.2.0, models, with the overload benchmark and its simulation.
- **How it showed:** Goodput fell to 52% in a long overload, with 2 or 3 elections a run. 24 of 1,000 seeds of `OverloadSimulationTest` failed.
- **Cause:** Where owners share a core, a second full entry in flight only made a quiet operator wait a round longer. And a wait began from the shard's newest batch, whoever sent it, so beside a prompt operator a late one's waits lasted until it had caught up, and held positions filled the heap.
- **Fix:** A full entry goes alone while other owners keep the cores busy, and a wait begins from its own operator's newest batch. Two seeds of 1,000 still fail: 360 has 88% of capacity, and 399 a quiet operator's p99 of 1,060 ms. With 60 or 100 ms of work in flight in place of 80, seed 399 passes and 360 has 89% or 65%. So neither is a cure, and both were dropped. One small run of the benchmark at 1.5 times, on starved cores, had 59% of its peak, no election, and a second operator's p99 of 1.1 s.
- **Later:** Both seeds are floods of backlog on one slow core with four owners. Each kept an entry of it in flight, so live positions waited, so all backlog rested and the core idled. Backlog now also rests while other owners fill the cores, and all 1,000 seeds pass. A second cause, which the simulation lacks, is [entries that shrank](../the-cost-of-a-backlog.md).
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `SchedulerTest.aFullEntryGoesAloneWhileOtherOwnersKeepTheCoresBusy` and `WaitClockTest.aLateSendersWaitsBeginFromItsOwnBatchesNotFromAnotherOperators`. `OverloadSimulationTest.everyFloodLeavesNineTenthsOfCapacity` and `noFloodDelaysAQuietOperatorByOverASecond` have those two seeds.
- **Still open:** Real nodes keep a half to three quarters at ten times their capacity. [A profile](../where-a-restart-goes.md#goodput-at-ten-times-the-capacity) puts the loss in the engine's timers and ordering.
