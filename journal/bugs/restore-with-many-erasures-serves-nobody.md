# A restore with many erasures serves nobody

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** With 1,000 erasures it answered nobody after 120 s.
- **Cause:** Each took its own entries and its own control commit, and each step decoded all the others.
- **Fix:** Open erasures share entries, one commit brings them all into force, and only those that changed are decoded. The script was served after 8 s.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `ErasuresTest.aRestoreWithThousandsOfErasuresServes`, which fails without the fix. The script is right.
