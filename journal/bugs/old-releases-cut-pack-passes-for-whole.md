# A pack of 0.3.0 that is cut after its first part passes for whole

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** With such packs on one of three disks, the cluster answered with 461 of 650 positions after an upgrade, also from the sound replicas.
- **Cause:** Release 0.3.0 listed no lengths. `SegmentFolder.lengthsOf` lists the owner's as it finds it, and other replicas then read only that far.
- **Fix:** Before a replica first uses a repacked file that is no pack and has no listed length, it asks the others for the bytes after its end. If any has some, the file is damaged and is fetched again. A length is listed only once it is confirmed. If 0.4.0 has listed a short length, a replica with the whole pack reads all of it, and the scrub has the cut copy fetched again.
- **Cannot be helped:** A lone node or a backup has no other copy, and the cut file has the same bytes as a part that was unpacked. A second reader, a model, noted that the manifest can sometimes tell: in a shard that never split, a plain file between two that were both made earlier was not unpacked. That has not been tried. It would miss most packs, since the next pack is as a rule made later. So such files are served, and the status names them until an administrator confirms them. Refusing them would take away sound history that has no other copy.
- **Wrong guesses:** None.
- **Cost:** One call to each other replica for each such file, of up to 3 s, and another at each scrub.
- **Test:** `CutPackTest.aPackWithNoListedLengthIsNotShortenedOnASoundReplica` and `norIfTheLengthOfACutCopyHasBeenListed`. `withNoOtherCopyItIsTheSameAsAnUnpackedPartAndSoIsNamed` shows the two equal files, and `UnconfirmedHistoryTest` the status.
