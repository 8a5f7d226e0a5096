# A compaction left a stay under a revision that it dropped

- **Found by:** `ReloadTwinTest`, on one new seed in 1,400. It has not been shown on real nodes.
- **How it showed:** After a compaction a device's open stays could not be decoded, in both twins alike.
- **Cause:** A compaction first brings a device up to its horizon, and then attends to its waits. If one was due, the positions that it let go were judged by the revisions of their own time, and could open a stay under one that was about to be dropped. That revision's new handle was -1.
- **Fix:** Under rules 7, a device that still needs a dropped revision after that is brought up to the horizon again.
- **Cost:** None.
- **Test:** `ReloadTwinTest`, seed 2540.
