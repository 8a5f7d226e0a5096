# An erased silence comes back as `resumed`

- **Found by:** the tester of erasure and guards, a model.
- **How it showed:** The device's next position logged the silence's start and zones.
- **Cause:** Only alerts from before the erasure were hidden.
- **Fix:** `ErasedDecisions` drops it, and the open alarm loses its zones.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `ErasureNotesTest.anErasedSilenceDoesNotResume`, which fails without the fix. The script is right.
