# A failed checkpoint was captured again at every entry

- **Found by:** a model that reviewed the design of 0.6.0, by reading.
- **How it showed:** In a test, a replica whose checkpoints could not be written captured its whole state for each entry.
- **Cause:** A checkpoint that is owed stays so, and nothing counted failures. An idle replica, in turn, never tried again.
- **Fix:** `CheckpointRetries` pauses for 0.5 s, and doubles that up to 15 s. An idle replica tries again too.
- **Cost:** A checkpoint may come 15 s after its disk is mended. An owner still does not step down for this alone.
- **Test:** `RaftGroupTest.aCheckpointThatFailsIsTriedAgainOnlyAfterAPause`.
