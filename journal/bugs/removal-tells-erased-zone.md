# A removal's episode tells the erased visit's zone

- **Found by:** a reader of the manual and the journal, a model.
- **How it showed:** Hashing each zone with each `seq` finds the episode that the feed of changes gives.
- **Cause:** An episode is a hash with no secret, and a removal must name the episode that was published.
- **Fix:** None seems possible under the promises. A reader who copied the visit from a webhook, and first opens the feed after the erasure, needs that episode to delete the copy. A reader who only wants to guess sends the same request with the same key. And `replay` must give the same episode from positions and zones alone, so anyone can try a guess. Nobody else has checked this argument yet.
- **Wrong guesses:** All three were rejected by argument, and none was built. A secret in the hash breaks promise 6. Hashing the exact place as well only makes the search about a million times longer, changes a documented formula, and does nothing for visits that exist. Leaving removals out for readers that start later leaves their copies of the visit in place, which is the worse leak.
- **Cost:** None.
- **Test:** `ErasureNotesTest.aRemovalDoesNotTellItsZone`, which is expected to fail, and `aRemovalMustNameAnEpisodeThatAGuessedTrackGivesToo`.
