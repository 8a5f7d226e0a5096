# Open: a slow clock that is set right lengthens a stay, with no `seq` or in batches
- **Found by:** the tester of the alert rules, a model. 0.2.0 does the same.
- **How it showed:** a 60 s stay, heard without a break, was billed as 3,660 s and got a linger.
- **Cause:** `Timeline.isSetRight` needed a leap with no position missing, from a device whose last row was not hurried. With no `seq` the leap counted as missing positions, and the later rows of a batch looked like a recording.
- **Fix:** in part. The [pace of several arrivals](upload-with-a-lone-last-row-wipes-dwell.md) decides, for which the last row of each batch counts. With no `seq`, a leap that our clock did not see pass is then enough. Of 2,000 seeded slow clocks, 243 lengthen their stay, against 1,501 before. Those left were heard too few times, or send batches that span over a minute. The first right time in such a batch is too old to show our time, and so looks like the end of a sleep.
- **Wrong guesses:** None.
- **Cost:** a recording that is played at its own pace, straight before the device's first live position, now also loses its dwell if it has no `seq` or comes in batches. A clock that is set right two rows after a first batch, which the rule before this one got right, now adds its error again, as in 0.2.0. The tester of this fix, a model, found that.
- **Test:** `WrongClockTest.norWithNoSeq` and `norInBatches`, which fail without the fix. `norInBatchesThatSpanMinutes` and `norSoonAfterAFirstBatch` are marked as known bugs.
