# The first batch of a buffer began an epoch
- **Found by:** the tester of recorded runs, a model.
- **How it showed:** A van was first heard as it came into its depot, and then sent its buffer in two requests. The first began at that depot, and was judged as a new count by a clock that had gone back. The open stay got an exit from before its enter.
- **Cause:** [An earlier trip](late-round-trip-reverses-state.md) was known only if it spanned much more time than we had waited for it. A short batch was left to the costs, where its nearness outweighed two faults.
- **Fix:** `Stragglers` takes a batch as late if it lies before all that was heard by both counter and clock, and either it has the same stated `epoch`, or the two agree on a distance of under 256 positions.
- **Wrong guesses:** Two wider rules were tried, on 12,000 journeys and 1,500 workdays with a reboot and a step of the clock, of which 10 and 16 were wrong before. Agreement at any distance gave 10 and 21, since a clock that goes back by hours often agrees with a high counter by chance. Asking for no agreement, of a device that is not live, gave 14 and 23. The rule above gives 10 and 16.
- **What is left:** A tracker with no `epoch` whose buffer has a pause, or is longer.
- **Cost:** A tracker that keeps its `epoch` through a reboot which also sets its clock back is late until it has caught up, if it sends batches and was first heard at a higher number.
- **Test:** `EarlierTripTest.soIsTheFirstBatchOfItsBuffer`, five of whose seven cases fail without the fix. `evenIfItHasNoEpochAndHasSleptSince` is expected to fail.
