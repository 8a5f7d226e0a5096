# One operator's spool counts against `--max-size`, and deletes everyone's positions

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** With a paused sink, another operator's positions went although history took a tenth of the limit.
- **Cause:** `Expiry.oldestBeyond` added up spools too.
- **Fix:** It leaves them out.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `ExpiryTest.aSpoolTakesNothingOfTheLimitOnSize`, which fails without the fix. The script then gave all 20 positions.
