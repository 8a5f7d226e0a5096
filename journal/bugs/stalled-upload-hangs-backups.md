# An upload that the store stops reading hangs all backups

- **Found by:** the tester of the operator's tools, a model. A reader of the SDK's code, a model, found the same for an answer that stops half-way.
- **How it showed:** `backup --every 5s` printed nothing and began no other run for 150 s.
- **Cause:** The SDK's URL connection has no time-out for writes, and its deadline for a call cannot end a read of a body.
- **Fix:** `Headway` runs such a request on a virtual thread, and interrupts it once it has stood still for 45 s, or 4 s for a read of the archive. That closes its socket.
- **Wrong guesses:** A fixed deadline for each part was rejected on paper, because a link too slow for it could never finish.
- **Cost:** A virtual thread for each such request.
- **Test:** `FailingStoreTest.anUploadThatTheStoreStopsReadingEnds` and `aReadWhoseAnswerStopsHalfWayEnds`.
