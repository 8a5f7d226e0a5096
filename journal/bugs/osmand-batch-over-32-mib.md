# Open: an OsmAnd batch of over 32 MiB is refused
- **Found by:** a developer, a model, while fixing smaller batches.
- **How it showed:** A batch of 170,000 fixes gets 413. Nothing is acknowledged, but a phone that cannot split it sends it for ever.
- **Cause:** A body is held whole in memory, and the device may be named after the fixes.
- **Fix:** None, and none was built. A higher limit only moves the bound. The body would have to go to disk, and be saved in parts under credit.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `OsmAndTest.aBatchOfAnySizeIsSaved`, marked as a known bug.
