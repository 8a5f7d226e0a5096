# A Kafka source counted saved records as lost
- **Found by:** the tester of the ways in, a model.
- **How it showed:** One row waited for a limit while 1,000 later ones were saved, and the topic's retention passed them all. `lost_records` was 1,000, and nothing was missing.
- **Cause:** `KafkaGaps` counted every offset from the first waiting row to the oldest record. Nothing noted which of those records had rows that waited.
- **Fix:** A partition's place keeps the runs of records that have a waiting row (`KafkaWaiting`), and works them out anew wherever it reads again. Lost are those, and the offsets that were never read. The row that a reader holds for each refused device does not count once it is saved. The note beside the offset passes the runs to the next reader.
- **Wrong guesses:** Counting only the offsets that were never read would hide waiting rows that are really gone. One count for each debt cannot be added up, since a record may hold several devices.
- **Cost:** Beyond 1,024 runs in memory, or 8 in the note, neighbours are joined and keep only their count. If retention ends inside such a span, all of its waiting records may be counted: about 0.2% of those that wait, or a quarter just after a change of readers. The count is never too low. The note has room for about three devices fewer.
- **Test:** `KafkaSourcesIT.recordsThatWereSavedBehindARefusedOneAreNotLost`, which fails without the fix, and `KafkaPlaceTest.onlyRecordsWithAnUnsavedRowCanBeLost`. With a real broker and 3 rows waiting, 1,003 lost records became 2, which were the two that were missing.
- **In 0.4.0:** Each span also carries a least count, from which a cut takes every offset that it removes. A source shows both bounds. `KafkaWaitingTest` holds the true count between them in 2,000 random cases.
