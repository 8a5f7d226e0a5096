# After an outage, a sender that had been behind before it went last

- **Found by:** a review of the code, by a model.
- **How it showed:** In no run. It delays alerts, and changes none.
- **Cause:** What queued during an outage leaves oldest first. A batch that was closed over a second before it did not count, so it waited behind all of those, and its stream's later batches with it.
- **Fix:** Such a batch goes first, but only for as long again as the outage lasted. With no limit, a sender that is hours behind would keep its operator's other senders waiting until it had caught up.
- **Cost:** For that time such a sender does come before them. The gain was not measured, and the order as a whole [has shown none](../restarts-and-splits-at-full-load.md#the-last-build-beside-050).
- **Test:** `BatchQueueTest.whatAnOutageHeldUpLeavesOldestFirstAndEachStreamInOrder`, which had pinned the old order, and `aSenderThatIsFarBehindGoesFirstOnlyForAsLongAsTheOutageLasted`.
