# `--max-size` never frees a node that is already nearly full

- **Found by:** the tester of recorded runs, a model.
- **How it showed:** The node stayed 43% over the limit, and every shard ran on two copies.
- **Cause:** A node counted only its replicas that keep up, and a full node's never do.
- **Fix:** A replica that a full disk holds back counts too, for the history that its owner still has on disk.
- **Still open:** With the fix, the same run ended 7% over the limit, with 2,490,368 bytes for 2,322,432. That was one run on busy cores, and its cause is not known. Two later runs were under the limit within six seconds. A fourth began at 6.7 times the limit, and was at 0.68 once its history was a minute old. Its files still took five times the limit of 4.6 MB, probably as checkpoints' copies of unfinished segments, which do not count.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `OverflowsTest.aFollowerThatItsFullDiskHoldsBackStillTellsOfItsExcess`.
