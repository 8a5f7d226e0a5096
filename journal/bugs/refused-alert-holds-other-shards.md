# An alert that a webhook refuses holds up other shards

- **Found by:** a lead from reading the code, by a model.
- **How it showed:** With `concurrency` 1, one refused alert stopped all of the sink's deliveries from its node.
- **Cause:** A request kept its place among the sink's open requests while it backed off.
- **Fix:** It holds a place only during a try.
- **Wrong guesses:** None.
- **Cost:** A receiver that is down is tried by each shard, and so more often.
- **Test:** `WebhookAnswersTest.anAlertThatIsRefusedHoldsUpNoOtherShard`, which fails without the fix.
