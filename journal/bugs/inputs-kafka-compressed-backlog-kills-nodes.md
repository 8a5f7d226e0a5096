# A compressed Kafka backlog killed every node that read it
- **Found by:** the tester of the ways in, a model.
- **How it showed:** 320 kB of zstd records ran three nodes out of memory, and again after a restart.
- **Cause:** One poll unpacked up to 50,000 records onto the heap. Kafka's consumer also allocates whatever size one record claims.
- **Fix:** A poll takes 32 records, and polls are gathered into batches of 1 MiB of rows. `KafkaUnpacking` skips over a record beyond 2 MiB without holding it, so that it is counted as too large, and drops headers beyond 100.
- **Wrong guesses:** None.
- **Cost:** A backlog of small records is read at about 250,000 a second on 4 cores, where it was 260,000 to 300,000. `max.poll.records` in `--config` has no effect. `KafkaUnpacking` depends on private fields of Kafka 4.4, and does not cover the message formats from before Kafka 0.11. What a poll holds is bounded for each source, but not charged to the memory budget.
- **Test:** `KafkaSourcesIT.aBacklogThatUnpacksToMoreThanTheHeapIsRead` and `aRecordThatUnpacksToMoreThanTheHeapIsPassedOver`, which fail without the fix. The script is right.
