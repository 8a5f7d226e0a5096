# Open: a cluster of over 128 shards on too few cores saves almost nothing
- **Found by:** the tester of the core, a model.
- **How it showed:** With 136 and 160 shards, and the nodes and their load on four cores, saving nearly stopped for 110 and 170 s, once before any fault. No acknowledged row was lost in the run that was checked, but 15 devices' alerts were not the expected ones, and one pair's times went back.
- **Cause:** Unknown. A 3 s wait may have run out while the missing row's request was inside the cluster.
- **Fix:** None tried. It has yet to be repeated, on more cores too.
- **Wrong guesses:** None yet.
- **Cost:** None.
- **Test:** None.
