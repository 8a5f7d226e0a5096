# An OsmAnd batch of over 32 MiB was refused
- **Found by:** a developer, a model, while fixing smaller batches.
- **How it showed:** A batch of 170,000 fixes got 413. Nothing was acknowledged, but a phone that cannot split it sends it for ever. A smaller batch of tiny fixes with a long id, whose rows passed 32 MiB, got 200 and lost the rest.
- **Cause:** A body and its rows were held whole in memory, and the device may be named after the fixes.
- **Fix:** What does not fit goes to a nameless file (`LongBody`). `LongBatch` reads it once for the device and once for the fixes, and saves 1 MiB of rows at a time. The answer follows the last part.
- **Wrong guesses:** None. A higher limit would only have moved the bound.
- **Cost:** Such a request is charged 32 MiB of its operator's memory, which bounds their number, and takes no more disk than it leaves free above the node's reserve. Its operator's waits count it as our delay. After a failure the phone sends the saved parts again.
- **Test:** `OsmAndTest.aBatchOfAnySizeIsSaved`, `soIsOneThatIsNotPackedAndNamesItsDeviceLast`, `aBatchWhoseRowsOutgrowItLosesNone` and the two on long batches that fail, all of which fail without the fix.
