# A damaged zone had positions acknowledged and never judged

- **Found by:** a tester, a model, on release 0.5.0.
- **How it showed:** Just after a compaction, 20 positions met a zone with one wrong bit. All were acknowledged, and none gave an enter.
- **Cause:** The new generation had no mender yet, because the scrub stopped at damage in the old one. The read threw, and the engine took that for a fault of one device.
- **Fix:** A failure of the node's files [stops the replica](../naming-guesses.md#the-channel). Each generation also gets its mender before any is scrubbed.
- **Test:** `PipelineTest.aFailureOfTheNodesFilesIsNoFaultOfADevice`.
