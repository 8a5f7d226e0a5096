# Retention drops an amendment before its visit, whose dwell changes back

- **Found by:** the tester of the feed, sinks and queries, a model.
- **How it showed:** A finished visit had `dwell_s` 5400, and 15 s later 1800.
- **Cause:** An amendment lies in the alert segment of its own time, and a stay may end much later.
- **Fix:** Before it logs a retention, the owner saves as shard notes the amendments whose visits are open or end in what stays (`KeptAmendments`). Queries apply them too. A note goes after its visit's exit. Notes need no new format, so this also covers what 0.2.0 amended, unless a 0.2.0 owner has already dropped it.
- **Wrong guesses:** None.
- **Cost:** Each such visit takes about 100 bytes of memory and of each checkpoint. A retention that drops amendments of finished visits searches the operator's exits once.
- **Test:** `RetentionTest.aVisitKeepsItsAmendmentForAsLongAsItIsListed`, which fails without the fix. The script then gave 5400 s before and after.
