# Kafka sources with a backlog filled the heap together
- **Found by:** the tester of the clients and connectors, a model.
- **How it showed:** A node of 1,200 MB with 100 sources died at each start, once each had 30 MB to catch up on.
- **Cause:** Each consumer fetched 16 MiB from each broker, outside any budget.
- **Fix:** `KafkaShare` divides a twelfth of the heap among the 256 sources that are allowed, and a source divides its share among the brokers that lead its topic.
- **Wrong guesses:** None. A share that follows the number of sources was not built, since a consumer's settings cannot change, and each restart stops its group.
- **Cost:** A lone source also fetches less: 400 kB at a time on that heap. Its speed was not measured. A broker always gives one whole batch, so producers with very large batches can still pass the share.
- **Test:** `KafkaSettingsTest.theFetchesOfAllSourcesFitTheHeapTogether`. On a real broker the node lived through the two minutes of the run, and saved 854,248 of 3,000,000 rows on four busy cores.
