# After an override, a shard waits for a catalog version that was lost

- **Found by:** a review of the code, by a model.
- **How it showed:** Not seen on real processes. It takes a survivor that has a shard's entry, but not the edit that the entry names.
- **Cause:** An owner logs a version once two of the three nodes hold it. If those two are lost, the third waits for that version until later edits happen to reach its number.
- **Fix:** A node whose shard waits for a version that neither the catalog group nor any member has logs empty records up to it. The shard goes on without the lost edits.
- **Wrong guesses:** None.
- **Cost:** It waits while a member that is not being removed does not answer, since that one may hold the edit.
- **Test:** `CatalogTest.versionsThatAShardHasLoggedAndNoNodeHoldsAreMadeAnew`, which fails without the fix.
