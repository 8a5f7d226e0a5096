# A reader that began at a time is told that it has caught up after retention passed it

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** The reader reached `caught_up` with thousands of alerts missing. So did one that began at a 410's cursor, or at the start in shards that it had not reached.
- **Cause:** The leave to skip what has expired lasted until the reader caught up.
- **Fix:** Such a cursor holds the time of its first request, and each shard says when it last dropped alerts. Only what was gone by then is skipped.
- **Wrong guesses:** None.
- **Cost:** The cursor and a shard's reply each have a trailing field, which 0.2.0 ignores. A replica that has just started dates its last drop at its checkpoint, so a reader that has not reached that shard yet may get a 410 though it lost nothing.
- **Test:** `FeedExpiryTest.aReaderSkipsOnlyWhatWasGoneWhenItBegan` and `aReaderThatWasToldOfOneLossIsToldOfTheNext`, which fail without the fix. The script then gave a 410.
