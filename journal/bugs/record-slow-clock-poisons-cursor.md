# Over 160 shards, a cursor from a node with a slow clock gets 503 for good

- **Found by:** the tester of the clients' record, a model.
- **How it showed:** After one page through such a node, every node refused the reader's cursor.
- **Cause:** A pass stopped at 128 runs, also if the cursor had come with them, and its progress was dropped.
- **Fix:** It stops only once it has added runs of its own.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `FeedClocksTest.aCursorFromANodeWithASlowClockGoesOnOnceThatIsRight`, which fails without the fix. The script then gave all 200 alerts.
