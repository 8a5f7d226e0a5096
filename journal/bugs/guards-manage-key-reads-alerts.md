# A key with `manage` alone reads every alert through a sink
- **Found by:** the tester of the guards and limits, a model.
- **How it showed:** Read in the code, and then shown by the test.
- **Cause:** Adding a sink needed only `manage`.
- **Fix:** It needs `read` too.
- **Wrong guesses:** The same lead says that `GET /v1/edits/{id}` answers 200 for another operator's edit. A 404 was tried and taken back: the answer counts only the caller's own devices, and `HttpApiIT` holds it to that.
- **Cost:** A program that adds sinks with a key that has `manage` alone gets 403.
- **Test:** `RetriedWritesIT.aKeyThatMayNotReadAlertsAddsNoSink`, which fails without the fix.
