# `operator` and `device` beside `positions` are dropped
- **Found by:** the tester of the ways in, a model.
- **How it showed:** Rows were saved for the wrong operator or device, and a row with `"positions": []` vanished.
- **Cause:** `JsonRows` forgot what it had read on meeting the array, and skipped what came after it.
- **Fix:** `Wrapper` gives them to the rows that name none. One that comes after rows which it would have changed is refused. An empty array is an ordinary member.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `MisreadTest.aWrappersOperatorAndDeviceHoldForItsRows`, which fails without the fix.
