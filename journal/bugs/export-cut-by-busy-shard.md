# A whole export is broken off when one step meets a busy shard

- **Found by:** an audit under load, by a model.
- **How it showed:** A CSV export that was under way ended in a broken connection.
- **Cause:** A passing refusal of one step ended the whole answer, which could no longer be sent as a status.
- **Fix:** Once the answer has begun, such a step is tried again for 15 s.
- **Wrong guesses:** None.
- **Cost:** An export that cannot go on fails up to 15 s later.
- **Test:** `PagerTest.anExportThatIsUnderWayOutlastsAShardThatDoesNotAnswer`, which fails without the fix.
