# A backup fails at its very end if the catalog is cut off
- **Found by:** a tester, a model, as a lead.
- **How it showed:** A connection that broke while the catalog came ended the backup with exit 1, after all shards were fetched.
- **Cause:** Only shards were tried again. The client repeats a request only until its answer begins.
- **Fix:** The catalog gets the same three tries.
- **Wrong guesses:** None.
- **Cost:** A backup of a cluster that has gone takes three times the client's patience to fail.
- **Test:** `BackupTest.aCatalogThatIsCutOffIsFetchedAgain`, which fails without the fix.
