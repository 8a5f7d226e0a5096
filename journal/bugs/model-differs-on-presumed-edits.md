# Open: the engine presumes an edit where the reference model does not
- **Found by:** `SimulationTest`, run on new seeds by a model.
- **How it showed:** at seeds 5276 and 5626, of 3,000 from 5000, an edit reaches a silent device with `presumed`. The model waits for its positions.
- **Cause:** at 5626 the last position was held as a jump and timed after an edit. The engine took it to have been on its way before that edit, and so gave the next edit no grace. At 5276 the engine reclassifies a device as soon as its wait near an edge ends. Which of the two is wrong there is not known.
- **Fix:** for 5626, under rules V3 the sweep asks whether the device is behind the edit with its held positions believed. None for 5276.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `SimulationTest.aHeldPositionFromAfterAnEditGivesNoCauseToPresumeTheNext`, which fails without the fix. `SimulationTest.anEditIsPresumedOnlyWhenTheModelPresumesIt` is marked as a known bug.
