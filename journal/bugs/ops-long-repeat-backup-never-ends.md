# A repeat backup always fails once a shard's old segments take 10 minutes to check

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** Each try ended in "this node has no such copy of a shard", after using up its patience.
- **Cause:** The command checked the segments that it had while holding a copy, which the node gives up after 10 unread minutes. A lost copy was a 503.
- **Fix:** The folder is checked before any copy is taken. A lost copy is a 404, so the shard is started again at once.
- **Wrong guesses:** None.
- **Cost:** Segments that have since expired are checked once more.
- **Test:** `BackupTest.aCopyThatIsLostIsNotWorthAskingForAgain`, which fails without the fix. The order of the checks has no test of its own. The script then gave a finished backup.
