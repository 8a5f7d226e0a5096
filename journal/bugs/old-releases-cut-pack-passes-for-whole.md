# A pack of 0.3.0 that is cut after its first part passes for whole

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** With such packs on one of three disks, the cluster answered with 461 of 650 positions after an upgrade, also from the sound replicas.
- **Cause:** Release 0.3.0 listed no lengths. `SegmentFolder.lengthsOf` lists the owner's as it finds it, and other replicas then read only that far.
- **Still open:** Nothing has been built. A pack of one part is a plain segment, so one node cannot tell. The owner could compare lengths with the other replicas before it first lists one.
- **Test:** `CutPackTest.aPackWithNoListedLengthIsNotShortenedOnASoundReplica`, which is expected to fail.
