# A slow copy of an operator's erasure deletes the next operator's zones

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** A node that kept pausing went on after the request had succeeded elsewhere, and deleted five zones and a webhook.
- **Cause:** It looked for the saved order only before its first step.
- **Fix:** Each control commit holds only while the order is unsaved. Each catalog edit checks that too, and has the same id in every copy.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `OperatorRowsTest`, which tests a new class and so cannot run on the old code. The script is right.
