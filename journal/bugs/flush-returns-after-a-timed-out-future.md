# `flush()` returns with positions unsaved after a future was timed out

- **Found by:** the tester of the clients and connectors, a model.
- **How it showed:** A caller put `orTimeout` on the futures of `send` while the node was down. `flush()` returned normally, and 1 of 101 positions was saved.
- **Cause:** `PositionSender.send` returned the very future that releases the window, and `flush` waits only for the window.
- **Fix:** The caller gets a future of its own, which is completed just before the window is released. `copy()` would have wrapped each failure in a `CompletionException`, which callers would notice.
- **Wrong guesses:** None.
- **Cost:** One more object for each call of `send`.
- **Test:** `SenderFlushTest`. The script then saved 101 of 101.
