# Open in part: the engine and the reference model differ on a few late visits
- **Found by:** `SimulationTest`, run on new seeds by a model.
- **How it showed:** at about 1 seed in 700, on a late visit that [ends in the margin](rules-late-visit-ends-in-margin.md). No promise of order was broken.
- **Cause:** there were four.
  - Seed 2431: the engine [dropped a visit](late-visit-dropped-while-undecided.md).
  - Seed 1630: the model did not read a backlog again after an undecided enter had lapsed.
  - Seed 3284: the model took back its belief in a backlog's last position if that raised no alert, and so did not see that the position was in the margin.
  - Seed 300191: the two dated a late enter one position apart. The model's copy of the device dates an exit from another zone back to before the outage, and the engine's does not. The likely reason is that an `Outset` does not keep when its open stays began, so no linger is held that would date the exit back. Since the [filter's rules changed](../trailing-averages.md), this story no longer shows it. Those changes did not touch that cause, so it may remain.
  - Seed 300753, open: the model logs a second late visit to a zone, and the engine does not. It differed before the filter's changes too, and its cause is not known.
- **Fix:** the first in the engine, and the next two in the model. For the last two, none was built. The start of each stay would also reach the amended times and `unobserved_s` of visits, which are billed.
- **Wrong guesses:** that all had one cause.
- **Cost:** None.
- **Test:** `SimulationTest.aLateVisitThatEndsInTheMarginIsTheModels`. `soIsOneThatFollowsAnExitWhichIsDatedToBeforeTheOutage` passes, and `theEngineLogsEveryLateVisitThatTheModelDoes` is expected to fail.
