# A stay that outlasted the retention lost its enter's tags

- **Found by:** the developer who gave exits the tags of their enters, a model.
- **How it showed:** By reading. A zone loses its tag during a stay, a compaction drops the tagged revision, and the exit carries nothing of it.
- **Cause:** Only silences kept dropped states. An open episode has just the number of its first revision, for which the oldest one that is kept stood in.
- **Fix:** A compaction leaves each operator the dropped states under which its open stays began (`Openings`), and their exits carry them. A state is left out while the oldest kept revision has the same properties.
- **Wrong guesses:** Keeping them with the device would repeat a depot's properties for every parked truck. The expected failure also failed for another reason: its three positions outside were held as a glitch, so there was no exit. It now has six.
- **Cost:** A compaction looks at every open episode. The states count as the operator's memory, up to 16 MiB in a shard.
- **Test:** `DroppedZonesTest.soDoesTheExitOfAStayThatBeganUnderADroppedRevision` and `aStayKeepsThemThroughFurtherCompactionsAndARestart`.
