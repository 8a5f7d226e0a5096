# A clock that leapt ahead left everything before it unjudged

- **Found by:** the developer, a model, with `TwinsTest`.
- **How it showed:** A recomputation named the whole track up to a leap, and gave it no visits to a backdated zone.
- **Cause:** Only the run's engine sees a leap, as the times stay in order. The run noted its last doubt, and not its first.
- **Fix:** What lies eight positions or more before the first doubt is a sound stretch of its own.
- **Wrong guesses:** None.
- **Cost:** None. The time between two leaps is still named.
- **Test:** `RecomputingAsLiveTest.aClockThatLeapsAheadDoesNotVoidTheHoursBefore`, which failed before.
