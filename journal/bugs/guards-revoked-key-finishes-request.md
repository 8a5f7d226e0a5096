# A revoked key still acts through a request that it began earlier
- **Found by:** the tester of the guards and limits, a model.
- **How it showed:** A request with a slow body minted a key, saved a zone or took the admin key back 20 s after its key was revoked.
- **Cause:** The key was checked only when the head arrived.
- **Fix:** `Call.run` checks it again, and `Request.confirm` just before a commit. A change to the control tables also expects the caller's own row to be unchanged (`RequestControl`), so a node with an old view cannot commit it.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `KeysTest.aKeyThatIsRevokedWhileItsBodyComesDoesNothing` and `aKeyThatIsRevokedAfterItsLastCheckIssuesNoOther`, which fail without the fix. The script is right afterwards.
