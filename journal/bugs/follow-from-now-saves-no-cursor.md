# A follower from `now` saved no cursor for 20 s
- **Found by:** the tester of the clients and connectors, a model.
- **How it showed:** `alerts --follow --from now --cursor-file F` was stopped after 12 quiet seconds. Its next run skipped the alerts in between.
- **Cause:** The cursor was saved after each page, and the first page was awaited. Only the reader over HTTP knew not to wait.
- **Fix:** `FeedFlags` lets no reader wait for its first page.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `FeedFlagsTest`, which fails without the fix.
