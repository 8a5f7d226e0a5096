# A reader spent its patience on a healthy wait, and died with its node
- **Found by:** the tester of the ways in, a model.
- **How it showed:** `alerts --follow --patience 10` on a quiet feed exited at once when one of three nodes died. A long import would have done the same. Release 0.2.0 does it too.
- **Cause:** The patience counted from before the first attempt.
- **Fix:** It counts from the first failure. A feed's retry asks with no wait, so that it has an answer before it waits again.
- **Wrong guesses:** None.
- **Cost:** A request that fails for good takes one attempt longer than the patience.
- **Test:** `RetriesTest` and `AlertFeedTest.afterAFailureAReaderHasAnAnswerBeforeItWaitsAgain`, which fail without the fix.
