# Tags written as an array in a cell were garbled
- **Found by:** the tester of files and zones, a model, as a lead.
- **How it showed:** `["x","y"]` gave the tags `["x"` and `"y"]`, which no filter matched.
- **Cause:** Text was always split at commas.
- **Fix:** Text that is an array of strings is read as one.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `OverlookedTest.tagsInACellMayBeAnArray`.
