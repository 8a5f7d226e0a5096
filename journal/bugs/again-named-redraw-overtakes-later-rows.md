# A redrawn zone that has its id from its name undoes a later delete in the same file
- **Found by:** the tester of the fixes to the server, a model.
- **How it showed:** A file redrew `Depot` and then deleted it by id. The zone lived on, and a dated delete was never stored. 0.2.0 was right.
- **Cause:** The fix for `files-sorted-rows-move-zone` kept the redrawn row back and saved it after all others.
- **Fix:** Later rows with any id that a kept row may get are kept too, and all are saved in the order of the file.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `ZonesIT.aDeleteFollowsTheRedrawnZoneThatHasItsIdFromItsName`, which fails without the fix. The script is right afterwards, with and without a date.
