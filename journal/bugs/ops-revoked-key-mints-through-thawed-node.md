# A revoked key makes a lasting key through a node that was paused
- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** 201 and a working key, for a request that was sent 2 s after the revocation.
- **Cause:** The key was checked against the node's own old view.
- **Fix:** Every change that a request makes to keys, sinks, sources, limits, retention or a node's state expects the caller's row to be unchanged (`RequestControl`), so the control group itself refuses it.
- **Wrong guesses:** None.
- **Cost:** Zone edits and retiring must work while the control group is down, so they have [a check of their own](stale-node-takes-revoked-keys-edits.md).
- **Test:** `KeysTest.aKeyThatIsRevokedAfterItsLastCheckIssuesNoOther`. The script is right afterwards.
