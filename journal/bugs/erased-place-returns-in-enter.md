# An erased place comes back in a later enter

- **Found by:** the tester of erasure and guards, a model.
- **How it showed:** An enter among bays was logged after `done`, with the time and place of an erased position.
- **Cause:** Tentative transitions were overlooked, and only alerts from before the erasure were hidden.
- **Fix:** An undecided enter is dated to the device's last position. `ErasedDecisions` also drops any new alert of the period.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `ErasureNotesTest.anEnterThatWasUndecidedIsDatedAfterThePeriod`, which fails without the fix. The script is right.
