# A lost object holds up erasures

- **Found by:** the developer of the erasure, a model.
- **How it showed:** With one object missing, the search for erased data failed at every try. The only way out was to restore the whole cluster.
- **Cause:** An erasure must look into every object, and nothing gave a lost one up.
- **Fix:** The erasure names the object. If no backup has it, an administrator says so with an empty object beside it. The owner then checks that it is still lost, marks its time as dropped, and lists a hole in its place, as a [restore](lossy-restore-hides-its-hole.md) does.
- **Wrong guesses:** Going on unasked was designed and rejected. The cluster cannot know whether a backup has the file. Giving it up could lose other devices' history. Keeping it listed would let each new backup keep its earlier copy, with the erased data, after `done`.
- **Cost:** Erasures in that shard still wait for the administrator. A visit that lay wholly in the lost object cannot be announced as removed, since nothing names it.
- **A stay whose exit was lost:** It kept an `enter` from before the period. Now the last stay of each zone that began before the period goes, if it has no version, is not going on, and began before a hole that may reach the period (`LostExits`). Keeping it would break the erasure if it did reach it. That rule alone also took stays that had long ended, so `KeptExits` now judges the kept track from the enter to the period, and an exit there spares the stay. The enter's own place stands in for positions that are gone. A fault of the clock, or a silence up to the period, proves nothing. Its removal has version 1,000,000, since the object may have held any number of versions.
- **Test:** `ArchivingTest.anErasureEndsThoughAnObjectIsLostForGood`, `FailingStoreTest.anErasureEndsOnceTheLostObjectsAreGivenUp` and `ErasureNotesTest.soDoesThatOfAVisitWhoseExitWasInALostObject` with the two after it.
