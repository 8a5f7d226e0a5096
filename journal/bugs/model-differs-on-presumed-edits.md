# Open: the engine presumes an edit where the reference model does not
- **Found by:** `SimulationTest`, run on new seeds by a model.
- **How it showed:** at seeds 5276 and 5626, of 3,000 from 5000, an edit reaches a silent device with `presumed`. The model waits for its positions.
- **Cause:** not known, nor which of the two is wrong.
- **Fix:** none. There was no time to try one.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `SimulationTest.anEditIsPresumedOnlyWhenTheModelPresumesIt`, marked as a known bug.
