# Open: the engine and the reference model differ on a few late visits
- **Found by:** `SimulationTest`, run on new seeds by a model.
- **How it showed:** at about 1 seed in 700, on a late visit that [ends in the margin](rules-late-visit-ends-in-margin.md). At seed 1630 only the engine logs it. At 300191 the two date its enter one position apart.
- **Cause:** not known. In both, the device was waiting near an edge when its backlog was first read. No promise of order is broken.
- **Fix:** in part. The model did not read a backlog again once the end of its outage was decided, and now does.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `SimulationTest.aLateVisitThatEndsInTheMarginIsTheModels`, marked as a known bug.
