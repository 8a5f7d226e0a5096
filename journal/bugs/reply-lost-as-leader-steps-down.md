# An entry that was applied as its leader stepped down was never answered

- **Found by:** the test of every feature at once, in one run of six.
- **How it showed:** A node that woke from a freeze logged that Ratis's count of free requests was below zero. Nothing else was seen, since its clients had moved on. By reading, the batches of that entry wait for ever.
- **Cause:** A leader that steps down closes that count, and then answers the requests in its table. A request that is applied in between is taken out of the table, and giving back its share of the count throws before it is answered.
- **Fix:** The replica keeps its own list of the answers that it owes, and fails those that are left once Ratis has stepped down.
- **Wrong guesses:** None.
- **Cost:** One entry in a set for each entry of the log while it is under way. Ratis still logs its error.
- **Test:** `RaftGroupTest.anEntryThatIsAppliedAsItsLeaderStepsDownIsAnswered`.
