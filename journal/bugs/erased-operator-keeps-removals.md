# An erased operator's removals stay in the feed of changes

- **Found by:** the tester of erasure and guards, a model.
- **How it showed:** The next operator of that name read the old one's device ids.
- **Cause:** `UnerasedRecords` kept every removal, whatever erasure covered it.
- **Fix:** A whole operator's erasure takes them, and a device's erasure that it overtakes announces no more.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `ErasureNotesTest.anErasedOperatorLeavesNeitherRemovalsNorDeviceIds`, which fails without the fix. The script is right.
