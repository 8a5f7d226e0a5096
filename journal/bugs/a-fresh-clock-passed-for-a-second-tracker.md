# A clock that starts afresh passed for a second tracker

- **Found by:** a tester of the engine's fixes, a model.
- **How it showed:** A logger's clock began each `epoch` at nearly the same time. Most of one trip counted as late, which release 0.4.0 had judged.
- **Cause:** `UselessCounter.hasRival` took a run that overlapped the last in time, and had its lag by chance, for a second counter.
- **Fix:** A rival must have no later `epoch`, and must have begun to come before the first counter's last position did.
- **Cost:** None known.
- **Test:** `EarlierTripTest.aClockThatStartsAfreshWithEachEpochMakesNoTripLate`, which fails without the fix.
