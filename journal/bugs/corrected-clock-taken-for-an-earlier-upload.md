# A corrected clock was taken for an earlier upload
- **Found by:** the audit's story `clock_is_corrected_back`, in a telling during which all nodes were down for 70 s.
- **How it showed:** A tracker with no `seq` sent a batch by a clock that was nine hours fast, and 28 s later one by our time. All of the second counted as late, and its enter and exit were lost.
- **Cause:** `SoundClock` trusted a clock that was in our future, and took a batch for an upload once it was a minute old. It measured that age by the present, so a batch became an upload while we held it.
- **A second, older cause:** A sweep of the time between the batches lost the visit from 8 to 20 s under the rules of 0.5.0 too. A small gap and a long step made the place ahead cost 7.9, against 7 before the first position, which counted nothing for the batch showing our time.
- **Fix:** `SoundClock` goes by the lag with which a run came, and orders nothing after a front that came from our future. `Costs.beforeFirst` charges for putting a batch with no `seq` that shows our time before such a front.
- **Numbers:** Of 160 cases, with 20 delays from 4 to 3,000 s and with or without stops of ours, the rules of 0.5.0 lost the visit in 16, and version 6 in 112. The first change leaves 16, and both leave none.
- **Price:** If a fast clock stays fast, a buffer from before its first position whose times happen to be ours is likelier to be judged as new. That was not measured.
- **Test:** `CorrectedClockTest`.
