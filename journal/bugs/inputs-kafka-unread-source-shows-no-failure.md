# A Kafka source that could not join its group showed no failure
- **Found by:** the tester of the ways in, a model.
- **How it showed:** With no coordinator, nothing was read for 75 s, and nothing said so.
- **Cause:** An idle reader checked only its own partitions, and it had none.
- **Fix:** It also asks the coordinator. A join that takes over 20 s and a partition with no leader are failures too.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `KafkaSourcesIT.aGroupWithNoCoordinatorShowsAFailure`, which fails without the fix. The script is right.
