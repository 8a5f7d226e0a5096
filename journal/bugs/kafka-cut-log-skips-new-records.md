# A Kafka source skipped new records after a cut log
- **Found by:** the tester of the clients and connectors, a model.
- **How it showed:** One device was refused for a limit, and the broker came back without its last 200 records. The source skipped 200 of the 300 that followed, and showed no failure.
- **Cause:** With a debt the committed offset stays behind, and a note says how far the log was read. Neither had a leader's epoch, so Kafka had nothing to check, and all below the note's offset passed for saved.
- **Fix:** `KafkaPlace` keeps the epoch up to which it has read, and gives it with every commit, note and seek to a known place. Kafka then reports a cut before that offset. A cut after it shows as a record with a later epoch where one was read already.
- **Wrong guesses:** None. Comparing the note with the log's end would not do, since new records may have filled the gap by then.
- **Cost:** None known. A note of 0.4.0 has no epoch, and is believed until a new record has been read.
- **Test:** `KafkaPlaceTest.recordsThatReplaceACutTailAreNewThoughADebtHoldsTheOffsetBack`. On a real broker, all 300 records are now saved, and the cut is reported.
