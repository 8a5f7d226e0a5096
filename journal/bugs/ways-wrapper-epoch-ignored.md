# An `epoch` beside `positions` is ignored
- **Found by:** a tester, a model, as a lead.
- **How it showed:** The rows of `{"device": "van", "epoch": 7, "positions": [...]}` were saved with no epoch, so a reboot had to be guessed.
- **Cause:** `Wrapper` handed on only the operator and the device.
- **Fix:** It also gives its epoch to the rows that have none, unless they are another device's. A value that can be no boot counter, such as a Unix time, is ignored as before.
- **Wrong guesses:** None.
- **Cost:** An `epoch` after the rows is still ignored. Refusing it, as a late `device` is, would lose messages that 0.2.0 took.
- **Test:** `MisreadTest.aWrappersEpochHoldsForItsDevicesRows`, which fails without the fix, and `aWrappersEpochThatIsNoBootCounterCostsNoRow`.
