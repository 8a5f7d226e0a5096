# The Java sender's patience never ran out once it had had a row saved
- **Found by:** the tester of the ways in, a model.
- **How it showed:** With two of three nodes dead, `waypost send --patience 10` still ran after a minute.
- **Cause:** Each retry made a new path, which took the connection's last save, from before the fault, for progress.
- **Fix:** A path starts from what its connection has saved so far. Other shards' saves are no progress either, unless the batch has waited behind them for a second.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `RefusalsTest.aSenderThatHasHadRowsSavedStillRunsOutOfPatience`, `LaneTest.butItDoesWhileOneShardRefusesAndOthersSave`. In the script `send` gives up after 11 s.
