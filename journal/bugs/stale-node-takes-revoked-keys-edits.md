# A paused or cut-off node took zone edits and retirements from a revoked key
- **Found by:** a developer, a model, while fixing the same for keys and sinks.
- **How it showed:** A node that had missed a revocation logged an edit for that key.
- **Cause:** The catalog and the shards commit these acts, and know nothing of keys. The key was checked against the node's own view.
- **Fix:** Just before an edit, a change of an operator's rules, a retirement or a reclassification, the node reads the control group (`Call.confirmAfresh`). If that takes over 0.5 s it asks every member (`Canvass`). If those that answer are a majority of no group, it waits for the control group or answers 503.
- **Wrong guesses:** Always needing the control group, which was not built: keys are promised to work while it is down.
- **Cost:** A round trip for each such act, and up to 1 s while the control group has no owner. A majority that never heard of the revocation [needed a further fix](revoked-key-edits-in-a-partition.md).
- **Test:** `KeysTest.aNodeThatMissedARevocationLogsNoEditForThatKey` and `NewsInReachTest`, which fail without the fix.
