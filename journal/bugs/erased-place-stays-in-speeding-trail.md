# Erased places stay in the trail by which speeds are measured

- **Found by:** a tester of this change, a model.
- **How it showed:** Two erased positions were in the checkpoint after `done`.
- **Cause:** The trail was new, and `ErasedPlaces` did not know it.
- **Fix:** It drops the points of the period.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `ErasureNotesTest.thePlacesThatASpeedIsMeasuredFromGoToo`.
