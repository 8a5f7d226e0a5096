# A restore takes several times the disk of the cluster that it copies

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** After two rounds of splits, a backup of 11 MiB took 46 MiB on each restored node.
- **Cause:** The halves of a split list the same files, and a restore copied those for each shard.
- **Fix:** A node copies each file once, and its shards link it.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `RestoreTest`, which fails without the fix.
