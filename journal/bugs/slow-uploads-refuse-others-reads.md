# Slow uploads made a node refuse other operators' reads

- **Found by:** the tester of the clients and connectors, a model.
- **How it showed:** While two operators each had three slow uploads of 25 MB open, a third got a 429 for `memory` on all of 60 reads.
- **Cause:** Answers may take half of the memory for what passes. That was reckoned as what is spare less one half, so requests used up the answers' half first.
- **Fix:** Only answers count against that half. Both kinds count against the whole, as before.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `SharesTest.otherOperatorsUploadsLeaveRoomForAnswers`.
