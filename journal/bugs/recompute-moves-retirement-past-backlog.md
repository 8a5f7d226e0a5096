# A recomputation moved a retirement past a backlog that had come in time

- **Found by:** the tester of the record of requests, a model.
- **How it showed:** A van was retired in an outage, and then sent its live position and its backlog. A recomputation with nothing new made one visit of its two.
- **Cause:** An overtaken position always went before a retirement if it was taken before. The live engine had waited for this backlog, and judged it afterwards.
- **Fix:** An engine gets the rows as they came, and tells whether the backlog's first position was late. If it was not, the backlog stays after the retirement.
- **Wrong guesses:** A fixed time would not do, since a `floor` or an operator's setting changes the wait.
- **Cost:** One short run for each retirement that an overtaken position follows.
- **Test:** `RecomputingAsLiveTest.aBacklogThatWasAwaitedAfterARetirementStaysAfterIt`.
