# An old history whose places jumped was taken for a new clock
- **Found by:** `OldHistoryTest`, written by a model.
- **How it showed:** with no `seq`, 100 positions of a history at 10 ms steps were late, and the rest were judged as the present in epoch 1.
- **Cause:** `Trail.parts` cut the history at a jump of 222 m, which came too soon by the device's usual 10 s. On its return it joined the first piece, across the second. No order of those two is plain, so one went ahead of the front.
- **Fix:** a held run is due at its own interval. Positions of one batch that came one after the other, a beat apart by their clock, are not parted by a jump.
- **Wrong guesses:** that the interval was all of it. Of 144 variants of this history, 19 went wrong, 9 with the first rule and none with both. One glitch of 5 km cut a history at any interval, and probably made its first piece seem to drive on from the front.
- **Cost:** none seen. The same 2 of 20,000 journeys from 11,000,001 are wrong, and the same 3 hard ones on the streets.
- **Test:** `JumpyHistoryTest`.
