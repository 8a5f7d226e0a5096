# After a presumed linger and a retirement, the next enter is dated before the exit
- **Found by:** the tester of the fixes to the engine and the files, a model.
- **How it showed:** A silent device lingered by our clock, was retired, and uploaded its backlog. Its exit was at 15 s and its next enter at 7 s.
- **Cause:** Retirement dropped the device's `PairTimes` with its pins.
- **Fix:** `Retired` keeps the times that are ahead of the device's positions, and the device comes back with them. A device that is ahead in more than 32 zones has one shared time, and a list of the zones that share it.
- **Wrong guesses:** That the shared time could hold for the pairs that are pinned or have lingered. Retirement ends both, and so does a plain exit.
- **Cost:** About 600 bytes for each such retired device.
- **Test:** `RetirementTest.aBacklogOpensNoVisitBeforeAnExitThatFollowedAPresumedLinger`, `norWhereItHasLingeredInManyZones` and `norDoesOneOfADeviceThatIsNotRetiredAndComesBack`, which fail without the fix.
