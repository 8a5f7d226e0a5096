# Two overlapping tries to replace the admin key both got one, and one was dead
- **Found by:** the tester of the fixes to the server, a model.
- **How it showed:** Two requests with one `Idempotency-Key` both got 201. Release 0.2.0 does it too.
- **Cause:** Each try drew its own next key, and the second was told its own though the first was stored.
- **Fix:** The step to the next serial is derived from the join secret, the cluster's id and the request's id, so all copies work out one key. The key itself still derives from the secret. A restored cluster has a new id, and so issues no key for a second time.
- **Wrong guesses:** Answering with the stored key, which was not built: a late copy would be told a key that someone else has put in its place since.
- **Cost:** None known.
- **Test:** `KeysTest.overlappingCopiesReplaceTheAdminKeyWithOneThatWorks`, which fails without the fix.
