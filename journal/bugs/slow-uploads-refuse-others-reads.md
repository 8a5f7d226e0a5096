# Slow uploads made a node refuse other operators' reads

- **Found by:** the tester of the clients and connectors, a model.
- **How it showed:** While two operators each had three slow uploads of 25 MB open, a third got a 429 for `memory` on all of 60 reads.
- **Cause:** Answers may take half of the memory for what passes. That was reckoned as what is spare less one half, so requests used up the answers' half first.
- **Fix:** Answers get half of what requests leave.
- **Wrong guesses:** At first only answers counted against their half. A second tester, a model, showed that uploads and readers together then left nothing for others' positions.
- **Cost:** None.
- **Test:** `SharesTest.uploadsAndAnswersLeaveRoomForEachOther`.
