# Steady partial backlogs starve a device's reviews

- **Found by:** the tester who recorded a cluster's answers, a model.
- **How it showed:** A van sent part of a backlog every 30 s. None of its visits was corrected for as long as that went on, and a short retention then made that final.
- **Cause:** A review waited while the engine awaited the rest of any backlog, lest it add a visit that the engine then logs as late. Such waits overlapped for ever.
- **Fix:** A review goes ahead, and leaves out only the new visits in gaps that were filled in the last 70 s. On a busy node, or for a doubted clock, it still waits, but for a minute at most.
- **Wrong guesses:** Only dropping the wait would have left a visit there twice until the next review.
- **Cost:** A backlog that is never whole is reviewed twice.
- **Test:** `SteadyBacklogsTest`.
