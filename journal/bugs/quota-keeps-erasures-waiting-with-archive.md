# With an archive, one operator's quota still held up every erasure

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** A node that had been cut off kept rows which a quota refused. No erasure was ever done, and no object was deleted.
- **Cause:** A node would not say which objects it needs while it kept any dropped rows, though plain rows name no object.
- **Fix:** It names the objects of the dropped checkpoints that it keeps, and plain rows do not matter.
- **Wrong guesses:** The first fix of this bug changed one of the two places that asked for dropped rows, and was tested with no archive.
- **Cost:** None known.
- **Test:** `FailingStoreTest.rowsThatAQuotaKeepsFromBeingSavedAgainHoldUpNoSweep`.
