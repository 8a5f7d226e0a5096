# Open: a stay that outlasts the retention loses its enter's tags

- **Found by:** the developer who gave exits the tags of their enters, a model.
- **How it showed:** In a test of the engine. A zone loses its tag during a stay, a compaction drops the tagged revision, and the exit carries nothing of it.
- **Cause:** Only silences keep dropped states. An open episode has just the number of its first revision, for which the oldest one that is kept stands in.
- **Fix:** None. A compaction could leave those states with the device, as it does with a silence.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `DroppedZonesTest.soDoesTheExitOfAStayThatBeganUnderADroppedRevision`, which is expected to fail.
