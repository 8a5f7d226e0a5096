# A second fault drops a device's held positions unjudged
- **Found by:** reading the code, by a model.
- **How it showed:** it was not seen on a cluster.
- **Cause:** `Pipeline.onFault` took two faults at one `seq` for a loop, and dropped all that was held.
- **Fix:** under rules V3, a fault that used up a held position is progress. Two with none end the waits, so that the positions are judged. They are dropped only if they cannot even be read.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `PipelineTest.heldPositionsAreJudgedAlthoughTheirDeviceFailsTwice`, which fails without the fix.
