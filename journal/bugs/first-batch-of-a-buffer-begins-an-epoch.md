# The first batch of a buffer began an epoch
- **Found by:** the tester of recorded runs, a model.
- **How it showed:** A van was first heard as it came into its depot, and then sent its buffer in two requests. The first began at that depot, and was judged as a new count by a clock that had gone back. The open stay got an exit from before its enter.
- **Cause:** [An earlier trip](late-round-trip-reverses-state.md) was known only if it spanned much more time than we had waited for it. A short batch was left to the costs, where its nearness outweighed two faults.
- **Tried, and undone:** `Stragglers` took a batch as late if it lay before all that was heard by both counter and clock, and either it had the same stated `epoch`, or the two agreed on a distance of under 256 positions.
- **Wrong guesses:** Two wider rules were tried, on 12,000 journeys and 1,500 workdays with a reboot and a step of the clock, of which 10 and 16 were wrong before. Agreement at any distance gave 10 and 21, since a clock that goes back by hours often agrees with a high counter by chance. Asking for no agreement, of a device that is not live, gave 14 and 23. The rule above gave 10 and 16.
- **Why it was undone:** The tester of that fix, a model, showed that a tracker which posts batches went deaf after a reboot that set its counter and clock back to before it was first heard. Of 45 positions 44 counted as late, and its exit was lost. In a replay of 5,000 trips, the rule cut the misjudged buffers from 17 to 6, and made 112 of 2,510 trips with such a reboot worse.
- **Fix:** `SoundClock` takes an uploader's earlier batch as late, unless its counter, its epoch or its pace says that the clock is new. It is held until it stops growing, so batches that keep coming at their own pace are judged.
- **Test:** `EarlierTripTest.evenIfThatBatchIsLongerThanWhatWasHeard` fails without the fix. `butLiveBatchesAreJudgedAfterTheCounterAndTheClockWentBack` fails with the rule that was undone.
