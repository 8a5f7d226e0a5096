# An erasure has a silent logged twice

- **Found by:** the tester of the recorded runs, a model.
- **How it showed:** A trailer fell silent and came back, and those last positions were erased. The first `silent` was logged again, with its id.
- **Cause:** The erasure dropped the device's pulse, with the names of its silences, and a new one began from the position before.
- **Fix:** The pulse goes back to that position and keeps the names. If that position has raised a `silent`, that silence goes on.
- **Wrong guesses:** None.
- **Cost:** Such a device raises no new `silent` until it has reported again.
- **Test:** `ErasureNotesTest.aSilenceWhoseEndIsErasedIsNotRaisedAgain`, which fails without the fix.
