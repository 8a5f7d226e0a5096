# A large file of named zones is refused for memory whenever its shapes change
- **Found by:** the tester of the fixes to the server, a model.
- **How it showed:** 300,000 named circles were saved, and with another radius got 429 on every try from an idle node. 0.2.0 was right.
- **Cause:** The fix for `files-sorted-rows-move-zone` kept every changed named row on the heap, also if its name was unique.
- **Fix:** The body is read once more to find the names that rows share, and rows of other names are staged at once.
- **Wrong guesses:** None.
- **Cost:** A request with a stored zone that has its id from its name is read twice. Changed rows that do share names are still kept on the heap.
- **Test:** `NamedZonesTest.aRedrawnZoneWithAUniqueNameTakesNoMemory`, which fails without the fix. The script is right afterwards.
