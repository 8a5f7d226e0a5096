# A file that stands in for a lost object can hold erased alerts

- **Found by:** the developer of the erasure, a model, by reading.
- **How it showed:** A file that was rewritten for one erasure, while a second awaited its purge, passed for clean of both.
- **Cause:** The [earlier fix](lossy-restore-hides-its-hole.md) went by when the file was made.
- **Fix:** No file of alerts stands in if its entries begin before a purged erasure.
- **Cost:** Some clean files are passed over too, and their alerts count as lost.
- **Test:** `ArchivingTest.norOneThatWasMadeWhileAnErasureAwaitedItsPurge`, which fails without the fix.
