# A request that hit a limit got other requests refused too
- **Found by:** the tester of the clients' record, a model.
- **How it showed:** 33 of 199 requests for an operator with no limit got another operator's 429.
- **Cause:** A node merges requests into one batch for each shard. The owner refused it for one row, and the lane then failed all that it held. A full spool did the same.
- **Fix:** The owner says which rows it refuses a batch for. The lane fails only the requests that hold them, and sends the rest again at once. Requests also stay apart when a shard splits.
- **Wrong guesses:** Sending the requests again one by one. It was not built: each refusal ends a stream, so good and bad requests in turn would cost a commit each.
- **Cost:** Replies between nodes end in those rows, which 0.2.0 ignores and does not send. A full spool gives its 429 at once, not after 4 s.
- **Test:** `RefusalsTest.ofMergedRequestsOnlyThoseWithARefusedRowFail`, `RefusedRowsTest`. In the script no other request is refused.
