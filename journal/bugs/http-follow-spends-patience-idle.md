# Followers over HTTP spent their patience on a healthy wait
- **Found by:** the tester of the clients and connectors, a model.
- **How it showed:** With `--patience 8`, `visits changes --follow` exited at once when a second node failed 15 s after the first.
- **Cause:** The retry waited 20 s for news, and that counted as time without progress.
- **Fix:** `HttpApi.poll` retries with no wait, as the binary feed does.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `HttpApiTest.aPollIsRetriedWithoutItsWait`.
