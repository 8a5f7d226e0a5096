# During a split, known devices are refused as new

- **Found by:** the tester of the clients' record, a model.
- **How it showed:** An operator at its limit of devices got one 429 while a fourth node joined, though only known devices reported.
- **Cause:** A batch that was routed before the split met the narrowed engine, and the limit was checked before the slots.
- **Fix:** The owner checks its slots after asking the engine and before it refuses, so the batch is routed again.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `RefusedRowsTest.aBatchFromBeforeASplitIsRoutedAgainBeforeAnyLimitRefusesIt`, which fails without the fix.
