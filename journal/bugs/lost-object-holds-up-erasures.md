# A lost object holds up erasures

- **Found by:** the developer of the erasure, a model.
- **How it showed:** With one object missing, the search for erased data failed at every try. The only way out was to restore the whole cluster.
- **Cause:** An erasure must look into every object, and nothing gave a lost one up.
- **Fix:** The erasure names the object. If no backup has it, an administrator says so with an empty object beside it. The owner then checks that it is still lost, marks its time as dropped, and lists a hole in its place, as a [restore](lossy-restore-hides-its-hole.md) does.
- **Wrong guesses:** Going on unasked was designed and rejected. The cluster cannot know whether a backup has the file. Giving it up could lose other devices' history. Keeping it listed would let each new backup keep its earlier copy, with the erased data, after `done`.
- **Cost:** Erasures in that shard still wait for the administrator. An erased visit whose exit was in the lost object is not announced as removed, and keeps an `enter` from before the period.
- **Test:** `ArchivingTest.anErasureEndsThoughAnObjectIsLostForGood` and `FailingStoreTest.anErasureEndsOnceTheLostObjectsAreGivenUp`. `ErasureNotesTest.soDoesThatOfAVisitWhoseExitWasInALostObject` shows the `enter` that stays, and is expected to fail.
