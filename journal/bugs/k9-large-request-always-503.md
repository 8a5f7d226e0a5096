# A large request could get 503 on every try under overload
- **Found by:** the developers of release 0.2.0, models, in the audit.
- **How it showed:** Posts of 200,000 positions never got through (seeds 912 and 921).
- **Cause:** A node gave a shard 5 s, whether it had no owner or only a long queue. Each retry then queued a second copy behind the first. A relayed batch also had 10 s in all, where 10 s of silence was meant.
- **Fix:** Rows wait for as long as their owner is heard. After 15 s the request gets a 429 but the save goes on, and the same rows join it when they come again (`SlowSaves`).
- **Wrong guesses:** None.
- **Cost:** A hash of each request. A retry at another node starts afresh.
- **Test:** `RefusalsTest.aRequestThatWaitsItsTurnLongerThanAFailoverMayTakeIsSaved` and `aSaveOutlastsItsRequestsAndOnlyAFailedOneIsStartedAgain`.
