# A device that was erased whole uses its ids again

- **Found by:** the tester of the recorded runs, a model.
- **How it showed:** Its tracker counted from 1 at each start, in a depot. The next driver's alerts had the ids of the erased ones.
- **Cause:** The device was forgotten with its epoch.
- **Fix:** The engine keeps the next epoch under a hash of the device's key, as it does for a retired one.
- **Wrong guesses:** Keeping its whole sequence would also keep the times of its erased trips.
- **Cost:** 176 bytes for each such device. A `replay` of its later positions starts at epoch 0, and so gives other ids. A sender that states an `epoch` and a `seq` again still gets the old ids.
- **Test:** `ErasureNotesTest.aDeviceThatIsErasedWholeUsesNoIdAgain`, which fails without the fix.
