# A removal's episode tells the erased visit's zone

- **Found by:** a reader of the manual and the journal, a model.
- **How it showed:** Hashing each zone with each `seq` finds the episode that the feed of changes gives. By reading, waiting positions also stay in the engine's unnamed spill files, and text logs keep the device's id.
- **Cause:** An episode is a hash with no secret, and a removal must name the episode that was published.
- **Fix:** None yet. A secret in the hash would have to be given to `replay` too, or its ids would differ. Nothing has been tried.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `ErasureNotesTest.aRemovalDoesNotTellItsZone`, which is expected to fail.
