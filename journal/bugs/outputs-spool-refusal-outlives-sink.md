# A full spool refuses an operator for good after its sink has caught up

- **Found by:** the tester of the feed, sinks and queries, a model.
- **How it showed:** With the retention raised or lifted meanwhile, positions still got 429 for a full spool that no sink awaited.
- **Cause:** A spool was looked at only while it was older than the present retention.
- **Fix:** Every order of `Expiry` reaches to the newest spool, so a spool goes as soon as no sink awaits it.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `RetentionTest.aSpoolGoesWithItsSinkAlsoIfTheRetentionWasLifted`, which fails without the fix. The script then gave positions taken again.
