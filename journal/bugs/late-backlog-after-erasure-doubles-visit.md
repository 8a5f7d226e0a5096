# A late backlog after an erasure is judged as the present

- **Found by:** the tester of the clients' record, a model.
- **How it showed:** One stay was on record twice, under two episodes.
- **Cause:** The device forgot how far it had been judged.
- **Fix:** The device is no longer forgotten. See [what an erasure leaves of a device](../erasing-only-the-period.md).
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `ErasureNotesTest.aBacklogCorrectsItsVisitThoughTheLastPositionIsErased`, which fails without the fix. The script is right.
