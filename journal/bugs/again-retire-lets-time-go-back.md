# After a presumed linger and a retirement, the next enter is dated before the exit
- **Found by:** the tester of the fixes to the engine and the files, a model.
- **How it showed:** A silent device lingered by our clock, was retired, and uploaded its backlog. Its exit was at 15 s and its next enter at 7 s.
- **Cause:** Retirement dropped the device's `PairTimes` with its pins.
- **Fix:** `Retired` keeps the times that are ahead of the device's positions, and the device comes back with them. A device that is ahead in more than 32 zones has one shared time, which holds for none of them once it is retired.
- **Wrong guesses:** None.
- **Cost:** About 600 bytes for each such retired device.
- **Test:** `RetirementTest.aBacklogOpensNoVisitBeforeAnExitThatFollowedAPresumedLinger`, which fails without the fix. `RetirementTest.norWhereItHasLingeredInManyZones` shows what is still open.
