# An OsmAnd fix timed `2026-03-01 08:00:00 UTC` was acknowledged and passed over
- **Found by:** a developer, a model, by reading.
- **How it showed:** 200 with nothing saved. So it was for a time with a blank and an unescaped offset, and `batt=80%` in a form got 400 for ever.
- **Cause:** If the time held a `T`, as `UTC` and `GMT` do, every blank in it was taken for an unescaped plus. Otherwise none was.
- **Fix:** Only the blank between a time of day and an offset is a plus. A percent sign that begins no escape stands for itself.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `OsmAndTest.aBlankIsAPlusOnlyBeforeAnOffset`.
