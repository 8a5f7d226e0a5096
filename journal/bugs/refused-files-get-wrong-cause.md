# Two kinds of file were refused with a misleading cause
- **Found by:** a tester, a model.
- **How it showed:** An OwnTracks `.rec` and Google's `Records.json` were refused for a missing column or field.
- **Cause:** The first was read as CSV, and the second as one row.
- **Fix:** Each is named for what it is, with a way to convert it.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `OverlookedTest.filesOfOtherKindsAreRefusedForWhatTheyAre`.
