# A restore keeps the zones of the second operator that was erased during its backup

- **Found by:** the developer of repairs, a model, by reading.
- **How it showed:** In a test, the second operator's zone was still there after the restore.
- **Cause:** A restore compared the removal's version with the catalog's. Repeating the first operator's removal raised the catalog's version past the second's.
- **Fix:** It also asks whether the operator has a zone from before the removal.
- **Cost:** None.
- **Test:** `ErasuresTest.alsoIfAnotherOperatorsRemovalHasUsedItsVersion`, which fails without the fix.
