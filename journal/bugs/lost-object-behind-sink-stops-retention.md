# A lost object that a sink awaits stops its shard's retention

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** Another operator's positions outlasted a retention of 10 s by over 80 s.
- **Cause:** Retention reads the log at each sink's place, to find its first undelivered alert. A failure ended the whole round.
- **Fix:** If that read meets damage, everything from the sink's place on counts as undelivered.
- **Wrong guesses:** None.
- **Cost:** The operator's spool may begin earlier than it need.
- **Test:** `FailingStoreTest.aLostObjectThatASinkAwaitsStopsNoRetention`, which fails without the fix.
