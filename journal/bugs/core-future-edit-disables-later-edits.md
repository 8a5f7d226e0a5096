# One edit through a node with a fast clock keeps all later edits from taking effect
- **Found by:** the tester of the core, a model.
- **How it showed:** An edit made during a 2 s outage was dated tomorrow, and so was every operator's next one.
- **Cause:** `MajorityClock` took the one clock that answered for a majority.
- **Fix:** Short of a majority the last agreed time runs on, and `EditClock` waits and then refuses if there has never been one. Cancelling pending revisions picks the one in force by that time too.
- **Wrong guesses:** None.
- **Cost:** None known. A catalog that 0.2.0 has already dated ahead has [a fix of its own](zones-catalog-stays-in-the-future.md).
- **Test:** `CatalogTest.oneClockAloneDatesNoEdit`. The script is right afterwards.
