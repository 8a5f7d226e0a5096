# A webhook request that was given up logged an error
- **Found by:** the tester of the record of requests, a model.
- **How it showed:** Sound nodes logged `ERROR HttpClientRequestImpl - Stream reset: 0`.
- **Cause:** A request is now opened before it is sent, and is reset if its lane stops in between. Vert.x logs the failure of an unsent request that has no handler.
- **Fix:** Each request has a handler. Its failure is reported through its answer, as before.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `WebhookRequestsTest.aRequestThatIsStillConnectingWhenItsLaneStopsIsNeverSent` printed that line without the fix. Nothing asserts that it is absent.
