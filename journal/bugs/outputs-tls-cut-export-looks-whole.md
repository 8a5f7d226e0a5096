# Under TLS, an HTTP/1.0 export that fails half-way ends cleanly

- **Found by:** the tester of the feed, sinks and queries, a model.
- **How it showed:** Behind nginx, the client got a 200 and a clean end with 47,000 of 600,000 rows.
- **Cause:** Closing the connection sent `close_notify`, which is how a whole HTTP/1.0 answer ends.
- **Fix:** While such an answer is unfinished, any close sends a TLS record that cannot be opened (`BrokenRecord`), and no `close_notify`.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `TlsTest.overHttp10OnlyAWholeAnswerEndsAsTlsShould`, which fails without the fix. The script then gave a broken transfer behind nginx.
