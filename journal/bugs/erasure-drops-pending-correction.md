# An erasure cancels a correction from hours before

- **Found by:** the tester of the clients' record, a model.
- **How it showed:** A stay of 30 minutes stayed on record as 90.
- **Cause:** `Dossiers.erase` emptied the dossier of a device that started afresh.
- **Fix:** The device is no longer forgotten. See [what an erasure leaves of a device](../erasing-only-the-period.md).
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `ErasureNotesTest.aBacklogCorrectsItsVisitThoughTheLastPositionIsErased`, which fails without the fix. The script is right.
