# A source with `auto.offset.reset=latest` skipped records in new partitions
- **Found by:** the tester of the ways in, a model.
- **How it showed:** 17 of 40 records were saved after the topic grew, with no failure shown.
- **Cause:** The rule for where a new group starts was applied to any partition without an offset.
- **Fix:** `source-origins` notes how many partitions the source found. Any other is read from its start, as is a topic that is made after its source. Consumers look for new partitions every 2 s, not every 5 minutes.
- **Wrong guesses:** None.
- **Cost:** A metadata request every 2 s for each reader.
- **Test:** `KafkaSourcesIT.aSourceThatBeganAtTheLatestRecordReadsNewPartitionsWhole`, which fails without the fix. The script is right.
