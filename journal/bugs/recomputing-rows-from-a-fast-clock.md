# Recomputations misjudged rows that were saved while the clocks were ahead

- **Found by:** a model that tested the first fix for wrong clocks. No release had it.
- **How it showed:** Imported rows were silently left out. A device that had reported meanwhile kept an apply running.
- **Cause:** Both compared a row's own logged time with the right one.
- **Fix:** The first corrects it by [the clock for stamps](../stamps-after-a-wrong-clock.md). The second looks only at segments from the stamp of that time on.
- **Wrong guesses:** None.
- **Cost:** A recomputation reads up to the segment that was open when it began to judge.
- **Test:** `RecomputingTest.historyThatWasImportedByAFastClockCountsOnceThatIsSetBack`. The apply has no test of its own.
