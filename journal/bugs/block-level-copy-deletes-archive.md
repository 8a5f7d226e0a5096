# A block-level copy of a cluster deletes the original's archive

- **Found by:** the developer of the [fix for copied folders](clone-deletes-originals-archive.md), a model, who took it for undecidable.
- **How it showed:** Such a copy at the same addresses took the original's marks for its own old ones.
- **Cause:** Everything that a node compared lies in the blocks that were copied.
- **Fix:** A second reader, a model, found one thing that does not: the disk's serial number. A node notes those of the disks under its folder, and doubts itself when they change. A volume that moves to another machine keeps its number. Where the system gives no number, the node goes by the device's number and the boot's id instead. A restart of the process then raises no doubt, and a boot of all machines [asks an administrator](../waiting-for-an-administrator.md). Doubting every start would have asked after each restart of a lone node.
- **What is left:** A copy with the same world-wide id has the input of a power cut, from which a cluster must recover by itself. `--same-serials` treats such numbers as none.
- **Wrong guesses:** The machine's id would raise the doubt whenever all pods are rescheduled, and the boot's id at every power cut.
- **Cost:** After all disks have been replaced at once by copies, erasures wait until an administrator confirms.
- **Test:** `OriginTest`, on a made-up tree of devices, and `WaitsIT` with a real store. No real disk was copied.
