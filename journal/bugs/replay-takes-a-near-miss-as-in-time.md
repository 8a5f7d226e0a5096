# `replay` takes a position that just missed its wait as in time

- **Found by:** the reader of weakened tests, a model.
- **How it showed:** `ReplayedWaitsTest` had been changed from a miss of 10 ms to one of 60 ms. With 10 ms, the cluster logs `late` alerts and `replay` ordinary ones.
- **Cause:** `replay` starts each wait 50 ms later, because a saved position tells how long waits had stood only to within 25 ms either way.
- **Fix:** Open. Nothing has been tried. Saving whether the shard took a position as late would settle it.
- **Test:** `ReplayedWaitsTest.andOneThatMissesItsWaitByTenMilliseconds`, which is expected to fail.
