# An erasure between two pieces of a command stranded the later ones

- **Found by:** a model that read `Pieces`.
- **How it showed:** The erasure dropped the pieces that were waiting. Those that followed waited among the notes, and so in every checkpoint, until the next change of owner. They could hold the times of erased visits.
- **Fix:** A piece is dropped unless all those before it are waiting.
- **Test:** `PiecesTest.anErasureLeavesNoPiece`, which now logs the last piece too.
