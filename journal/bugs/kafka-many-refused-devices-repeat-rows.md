# Open after a crash: with many refused devices, a new Kafka reader saves rows again
- **Found by:** a tester, a model, as a lead.
- **How it showed:** With over about 60 refused devices in a partition, the next reader saved all of their operators' rows again from the first refusal. Nothing was lost.
- **Cause:** Brokers allow 4,096 bytes of metadata beside an offset, so the note named operators in place of devices.
- **Fix:** The note also names a ledger that has every debt. A reader that gives up a partition leaves its ledger with three nodes, and the next asks the members for it (`KafkaLedgers`).
- **Wrong guesses:** None. Packing the note would only have moved the bound. The control tables were not used, since an operator at its limit could then have every node rewrite megabytes at each commit.
- **Cost:** Such a rebalance takes up to 3 s longer if a node is silent. Ledgers lie in memory for ten minutes, 200,000 debts at most on a node. A reader that crashes, or is thrown out of its group, leaves none in time, and the next repeats rows as before, which the manual allows of our failures.
- **What is left:** The crash. Only the note is written together with the offset, and it has no room. Leaving the ledger at every commit would send up to megabytes to three nodes several times a second while new devices keep coming, and would still not outlast a restart of the cluster.
- **Tried:** Leaving each new ledger before the commit that names it, in six lines. With a real broker and 300 refused devices, killing the reader among three nodes then repeated 0 of 200 rows, where it had repeated all 200. A lone node still repeated all 200. It was not kept. Each commit with a new debt would send the whole ledger, of up to 50,000 debts, and wait up to 1 s for a silent node, and so hold up the partition's other operators to spare copies that change no alert. Those costs are from reading, and were not measured. A sound version would send only what has changed, and renew a ledger before its ten minutes end. Nothing was tried for the repeats of MQTT.
- **Test:** `KafkaPlaceTest.theNextReaderRepeatsNothingHoweverManyDevicesAreRefused` and `KafkaSourcesIT.aReaderThatStopsLeavesItsDebtsHoweverManyTheyAre`, which fail without the fix. `KafkaPlaceTest.theNextReaderRepeatsNothingThoughTheLastHasCrashed` shows what is left, and is marked as a known bug.
