# A listener for retries that threw hung its sender
- **Found by:** the tester of the clients and connectors, a model, by reading.
- **How it showed:** A future was neither saved nor failed. By reading, a batch could also have been settled twice, which would have completed a future early.
- **Cause:** The exception ended a turn of `OrderedSender` before it had cleared its reports and planned the next.
- **Fix:** The exception ends the sender, and fails what is unacknowledged.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `RefusalsTest.aListenerThatThrowsEndsItsSender`, which fails without the fix.
