# An erasure drops waiting positions from after its period

- **Found by:** the tester of erasure and guards, a model.
- **How it showed:** A whole visit, over an hour after the period, had no alerts and no visit.
- **Cause:** One open stay overlapped the period, so `Forgetting` removed the device with all that it held.
- **Fix:** The device is no longer forgotten. See [what an erasure leaves of a device](../erasing-only-the-period.md).
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `ErasureNotesTest.positionsThatWaitBehindAGapAreStillJudged`, which fails without the fix. The script is right.
