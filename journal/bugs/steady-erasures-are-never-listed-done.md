# Steady erasures keep a finished one from being listed as done

- **Found by:** the tester of larger clusters, a model.
- **How it showed:** It stayed `erasing` for as long as another operator ordered one every 5 s.
- **Cause:** A node gave all open erasures the reason of any one that awaited a sweep.
- **Fix:** Each erasure has its own reason.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `ErasingArchiveTest.anErasureIsDoneAmidOthersAndOnlyOnceTheObjectsThatABackupHeldAreGone`. On the old code it fails earlier, for the other bug that it shows. The script is right.
