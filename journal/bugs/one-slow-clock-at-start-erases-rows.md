# One slow clock of two dated rows in the past, and retention erased them early
- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** A cluster with a retention of a day was off for two, and one node's clock stood still. That node and one other started and took 80 positions. Once the third had started, 32 were left. Release 0.2.0 does the same.
- **Cause:** A new owner that hears two clocks breaks the tie by the shard's last stamp, so the slow one wins. The third clock then moves the shard's time forward, and expiry counts the leap as age.
- **Fix:** The third of these: see [doubtful-times](../doubtful-times.md).
  - Taking the later clock. Two votes cannot tell this case from one fast clock after a short stop. That would then erase the real history, and date the shard ahead for good.
  - Waiting for the third clock, as edits do. One wrong clock would then stop a shard at any failover, until the lost node is back.
  - Putting off expiry after a leap. The third node's return also moves ownership, and the next owner sees no leap. So the doubt would have to be logged, with the stamps that it concerns, and kept through splits and backups.
- **Test:** `LogClockTest` and `UnconfirmedRetentionTest.norByAStampThatIsInDoubt`.
