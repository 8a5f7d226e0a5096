# History that is sent again after an erasure raises its alerts twice

- **Found by:** the tester of the bugs that had only been read, a model.
- **How it showed:** The morning's alerts were logged twice, and its visit was listed twice.
- **Cause:** The device forgot which positions it had had. A retired one did too.
- **Fix:** The device is no longer forgotten. See [what an erasure leaves of a device](../erasing-only-the-period.md).
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `ErasureNotesTest.historyThatIsSentAgainRaisesNoAlertTwice`, which fails without the fix. The script is right.
