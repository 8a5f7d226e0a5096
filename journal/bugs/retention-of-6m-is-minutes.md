# A retention of `6m`, meant as months, deletes all but six minutes

- **Found by:** a review of the code, by a model.
- **How it showed:** `waypost retention --alerts 6m` set an age of 360 s.
- **Cause:** Ages were read like any other duration.
- **Fix:** An age in `m` is refused, as a bare number already was.
- **Wrong guesses:** None.
- **Cost:** Minutes have to be given in seconds or hours.
- **Test:** `RetentionTest.anAgeThatMayBeMonthsOrMinutesIsRefused`, which fails without the fix.
