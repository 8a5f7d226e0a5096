# A Kafka source counts saved records as lost
- **Found by:** the tester of the ways in, a model.
- **How it showed:** One row waited for a limit while 1,000 later ones were saved, and the topic's retention passed them all. `lost_records` was 1,000, and nothing was missing.
- **Cause:** `KafkaGaps` counts every offset from the first waiting row to the oldest record. Nothing notes how many of those records had rows that waited.
- **Open:** No fix has been tried. Counting only the offsets that were never read would hide waiting rows that are really gone, so each debt needs a count of its records.
- **Test:** None.
