# An operator with few devices is refused at a fraction of its spool's limit

- **Found by:** a lead from reading the code, by a model.
- **How it showed:** With three shards, an operator with one device was refused at a third of `--spool`.
- **Cause:** The limit was divided among the node's shards, and each was judged alone. A file from before a split counted whole in both halves.
- **Fix:** An operator's spools are added up over the node's replicas, and a shared file counts by each half's share.
- **Wrong guesses:** None.
- **Cost:** The spools of all replicas on a node are weighed each second, not only those that it owns.
- **Test:** `RetentionTest.anOperatorMayHaveAllOfItsSpoolInOneShard`, which fails without the fix.
