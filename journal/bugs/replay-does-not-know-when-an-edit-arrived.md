# Open: `replay` can date what an edit brings a silent device a few milliseconds earlier, if that device's clock is behind
- **Found by:** the author of the [exact arrivals](../what-an-export-tells-replay.md), a model.
- **How it showed:** With arrivals to the millisecond, five presumed enters after a `reclassify` still differed by 5 to 9 ms. They had the same ids.
- **Cause:** Such an alert is dated by the device's last time and its silence when the sweep reaches it. That depends on when its shard learned of the edit.
- **Fix:** The row of a `reclassify` now holds the silence. The sweep that follows an edit by itself leaves no row, so that case stays. It could leave one too, which would add a row to exports for each silent device that an edit reaches.
- **Wrong guesses:** That the millisecond of arrival would be enough.
- **Cost:** None.
- **Test:** `ZonesIT.soItDoesForSilentDevicesWhoseClocksAreBehind` passes. `ReplayedWaitsTest.soIsWhatAnEditBringsASilentDeviceWhoseClockIsBehind` is expected to fail.
