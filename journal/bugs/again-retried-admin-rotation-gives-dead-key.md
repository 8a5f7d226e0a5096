# Open: two overlapping tries to replace the admin key both get one, and one is dead
- **Found by:** the tester of the fixes to the server, a model.
- **How it showed:** Two requests with one `Idempotency-Key` both got 201. Release 0.2.0 does it too.
- **Cause:** Each try draws its own next key, and the second is told its own though the first was stored.
- **Fix:** None yet, and none was tried. The key that works is in `admin.key` on every node.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** None yet.
