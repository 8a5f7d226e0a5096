# A device that was retired during a compaction loses alerts

- **Found by:** the tester of the core, a model.
- **How it showed:** It came back with its backlog, the engine faulted with "left depot without entering", and a visit got no alerts.
- **Cause:** `CatalogChange` gave new handles only to the rows of the device table. A retired device's outages kept the old ones.
- **Fix:** Each retired device's extras are put in a spare row, and go through the same code as a live one's. Handles that 0.4.0 has already left stale cannot be told from right ones. They go with their outages, after a day.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `CompactionTest.aDeviceThatWasRetiredMeanwhileStillGetsItsLateVisits`.
