# One node's full disk refused everybody's deletions and new keys

- **Found by:** a model that tested [the guard of the reserve](../the-fullest-disk-decides.md). Release 0.6.0 does not have it.
- **How it showed:** A file filled one disk of three. Through the other nodes, a deletion of two zones and a new key got a 503, so a leaked key could not be replaced.
- **Cause:** Those changes may use three quarters of the reserve, and were refused for any disk that had less. A disk with no byte free still counted, as long as its node had not failed to write.
- **Fix:** They pass over another node that is already past that mark. Refusing them would not have saved it.
- **What is left:** A deletion with a date adds a revision, so it is refused like any addition. Deletions through other nodes can take the last bytes of such a disk, as in 0.6.0.
- **Test:** `DiskRoomTest.anotherNodeThatSomethingElseHasFilledStopsNoDeletionOrKey`, which fails without the fix.
