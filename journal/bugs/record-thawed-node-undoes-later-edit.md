# A node that thaws carries out commands that had succeeded elsewhere
- **Found by:** the tester of the clients' record, a model.
- **How it showed:** A redrawn depot went back, a new dock was deleted, and a reporting truck was retired, with no further request.
- **Cause:** The client left the frozen node and sent the request again, and nothing marked the copies as one. The thawed node ran its copy although the connection had closed.
- **Fix:** The client sends one `Idempotency-Key` with all copies. It becomes the id by which the catalog's `Sequencer` and the control group drop repeats (`RequestControl`), also for a request that had nothing to change. A shard keeps the last 1,000 retirements in its notes. For clients that send no id, no change is begun or committed once its connection has closed.
- **Wrong guesses:** None.
- **Cost:** About 1 ms for each change, in which the event loop may see a hang-up. A client that hangs up without waiting for the answer no longer has its change made. Changes of a node's state and overrides have only that check, and no id.
- **Test:** `RetriedWritesIT`, `CatalogTest.aLateCopyOfAnEditUndoesNothing`, `KeysTest.aRequestWhoseClientHasHungUpIsNotCarriedOut` and `HttpApiTest.everyCopyOfARequestHasOneIdAndTheNextRequestAnother`. The script is right afterwards.
