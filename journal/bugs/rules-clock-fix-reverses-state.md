# A tracker that corrects its clock has its old backlog judged after its live positions
- **Found by:** the tester of the alert rules, a model.
- **How it showed:** a phantom exit and a second enter, in an invented epoch.
- **Cause:** three lower numbers with later times were a restart, even if they filled a gap or a remembered outage. After a long outage the live positions were also dropped as an earlier count's, or as wild.
- **Fix:** under rules V3, `Holes` takes such a position for backlog if the hole is being filled, the clock went back across it, the position keeps the old clock's rhythm, or it is timed ahead of our clock. A count that starts below the hole is still a restart. One wrong time no longer drops a position from a late backlog.
- **Wrong guesses:** going by the rhythm and our clock alone missed backlogs with a sleep in them, on 8 of 1,000 seeded rounds.
- **Cost:** None known.
- **Test:** `WrongClockTest.aBacklogFromBeforeTheClockWasCorrectedIsNoRestart` and `IndifferenceTest`, which fail without the fix. The script then saw the right outcome.
