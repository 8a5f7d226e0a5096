# A reader that began at a time is told that it has caught up after retention passed it

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** The reader reached `caught_up` with thousands of alerts missing. So did one that began at a 410's cursor, or at the start in shards that it had not reached.
- **Cause:** The leave to skip what has expired lasted until the reader caught up.
- **Fix:** Such a cursor holds the time of its first request, and each shard says when it last dropped alerts. Only what was gone by then is skipped.
- **Wrong guesses:** None.
- **Cost:** The cursor and a shard's reply each have a trailing field, which 0.2.0 ignores. A replica that had just started dated its last drop at its checkpoint, so a reader that had not reached that shard yet could get a 410 though it lost nothing. The checkpoint's list of segments now ends with the time of the last drop (`ExpiryTest.theTimeOfTheLastDropOutlivesARestart`). I first thought of a note in the shard, but one logged after the drop can be lost with its owner, and would then forgive a real loss.
- **Test:** `FeedExpiryTest.aReaderSkipsOnlyWhatWasGoneWhenItBegan` and `aReaderThatWasToldOfOneLossIsToldOfTheNext`, which fail without the fix. The script then gave a 410.
