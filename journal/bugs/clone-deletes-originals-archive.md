# A copy of a cluster deletes the original's archive

- **Found by:** the tester of known issues, a model.
- **How it showed:** A stopped node's folder was copied and vouched for, and a device was erased on the copy. The copy deleted the archived objects, and the original then answered 503 for a device that nobody had erased.
- **Cause:** The copy found the original's mark in its own tables, and deleted it as an old one of its own.
- **Fix:** Vouching, or a start at another address, leaves a note in the folder. While it is there, the node deletes no mark that it found at its start, so nothing is swept. The note goes when a member without one answers, or when an administrator has deleted those marks. No object is sent to a place before the sender's mark is there.
- **Wrong guesses:** The first version passed its unit test and failed the script. The original had archived everything and stopped within three seconds, before it wrote any mark. Disowning the old marks at once was dropped too, since one missed call would then have blocked the sweeps of a cluster that had only moved one node.
- **Cost:** After all nodes have been moved at once, erasures wait until somebody deletes the old marks. The first upload to a place waits up to 3 s. A [block-level copy](block-level-copy-deletes-archive.md) was mended later.
- **Test:** `SweeperTest.aFreshCopyDeletesNothingThoughTheOriginalHasStopped`.
