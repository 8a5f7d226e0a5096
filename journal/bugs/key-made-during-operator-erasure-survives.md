# A key that is made during an operator's erasure stays live

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** Such a key read the positions of the next operator of that name.
- **Cause:** The keys were listed once, and revoked one by one.
- **Fix:** One commit revokes them all, and that is repeated until none is left.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `OperatorRowsTest`, which tests a new class and so cannot run on the old code. The script is right.
