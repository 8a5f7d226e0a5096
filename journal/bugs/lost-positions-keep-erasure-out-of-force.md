# A lost object of positions keeps an erasure out of force

- **Found by:** the tester of the fixes to disks and backups, a model.
- **How it showed:** The erasure got a 503, and its visit stayed readable.
- **Cause:** The [search for echoes](erased-place-stays-under-other-time.md) failed at that object.
- **Fix:** It passes over objects that are damaged or missing.
- **Wrong guesses:** None.
- **Cost:** Rows with no `time` in such an object get no echo.
- **Test:** `ArchivingTest.aLostObjectOfPositionsKeepsNoErasureOutOfForce`.
