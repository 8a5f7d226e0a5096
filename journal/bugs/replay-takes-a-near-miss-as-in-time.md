# `replay` takes a position that just missed its wait as in time

- **Found by:** the reader of weakened tests, a model.
- **How it showed:** `ReplayedWaitsTest` had been changed from a miss of 10 ms to one of 60 ms. With 10 ms, the cluster logs `late` alerts and `replay` ordinary ones.
- **Cause:** `replay` starts each wait 50 ms later, because a saved position tells how long waits had stood only to within 25 ms either way.
- **Fix:** Waits run by the stamps, so rows tell them to the millisecond and `replay` needs no slack. See [what an export tells](../what-an-export-tells-replay.md#to-the-millisecond).
- **Test:** `ReplayedWaitsTest.andOneThatMissesItsWaitByTenMilliseconds` and `andEveryOneNearTheEndOfItsWaitWhileTheClocksDrift`.
