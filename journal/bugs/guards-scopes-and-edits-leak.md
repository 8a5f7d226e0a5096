# A `manage` key reads alerts through a sink, and any key sees another operator's edit
- **Found by:** the tester of the guards and limits, a model.
- **How it showed:** Read in the code, and then shown by the test.
- **Cause:** Adding a sink needed only `manage`. `GET /v1/edits/{id}` did not ask whose edit it was.
- **Fix:** Adding a sink needs `read` too. An edit that changed only other operators' zones is 404 to an operator's key.
- **Wrong guesses:** None.
- **Cost:** A program that adds sinks with a key that has `manage` alone gets 403.
- **Test:** `RetriedWritesIT.aKeyLearnsNothingOutsideItsOperatorAndScopes`.
