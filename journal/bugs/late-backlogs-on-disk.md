# No limit counted the late backlogs that are kept on disk

- **Found by:** a model that read the manual and the journal.
- **How it showed:** By reading. A late backlog with a hole is kept for up to a day after it has been read.
- **Cause:** It had been [taken out of `held_positions`](../two-misleading-figures.md), and `memory` counts only about 3 bytes of heap for each of its positions.
- **Fix:** The limit `late_positions` counts them.
- **Wrong guesses:** None.
- **Cost:** An operator at that limit is refused until backlogs lapse or the limit is raised.
- **Test:** `LateBacklogUsageTest` for the count, and `SharesTest` for the refusal.
