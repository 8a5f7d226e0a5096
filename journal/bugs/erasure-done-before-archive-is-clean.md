# An erasure is done while the archive still has its data

- **Found by:** the tester of larger clusters, a model.
- **How it showed:** The old objects were there 30 s after `done`.
- **Cause:** One node swept the archive while another node's copy for a backup still named those objects.
- **Fix:** Every node must be rid of such copies before any is asked to sweep.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `ErasingArchiveTest.anErasureIsDoneAmidOthersAndOnlyOnceTheObjectsThatABackupHeldAreGone`, which fails without the fix. The script is right.
