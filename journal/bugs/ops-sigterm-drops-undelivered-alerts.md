# A stop during a slow retention pass deletes alerts that a sink awaits

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** After a few SIGTERMs on a slow disk, a paused sink got 32,452 of 36,000 alerts.
- **Cause:** Once closed, `Sinks` had no outlets, and told a retention pass that was still running that no sink was behind.
- **Fix:** `Sinks.undelivered` throws once it is closed, and the pass stops between shards.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `StoppingSinksTest.sinksThatHaveStoppedDoNotTellRetentionThatNobodyIsBehind`, which fails without the fix. The script then gave 31,800 of 31,800 alerts.
