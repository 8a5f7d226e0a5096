# A block-level copy of a cluster deletes the original's archive

- **Found by:** the developer of the [fix for copied folders](clone-deletes-originals-archive.md), a model, who took it for undecidable.
- **How it showed:** Such a copy at the same addresses took the original's marks for its own old ones.
- **Cause:** Everything that a node compared lies in the blocks that were copied.
- **Fix:** A second reader, a model, found one thing that does not: the disk's serial number. A node notes those of the disks under its folder, and doubts itself when they change. A volume that moves to another machine keeps its number. **Still open** where the system gives no number, or the copy has the same. It then has the same input as a restart.
- **Wrong guesses:** The machine's id would raise the doubt whenever all pods are rescheduled, and the boot's id at every power cut.
- **Cost:** After all disks have been replaced at once by copies, erasures wait until somebody deletes the old marks.
- **Test:** `OriginTest.soDoesAnotherDiskAtTheSameAddress`, on a made-up tree of devices. No real disk was copied.
