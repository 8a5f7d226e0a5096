# An edit was presumed of a silent device before its ten seconds were over
- **Found by:** `SimulationTest`, run on new seeds by a model.
- **How it showed:** at seeds 5276 and 5626, of 3,000 from 5000, an edit reached a silent device with `presumed`. The reference model waited for its positions.
- **Cause:** the engine was wrong in both. A device that the sweep finds with positions held is marked, and reclassified once they are judged. That used every edit so far, also one that was only seconds old. At 5276 the mark came from saving a dated revision, and the wait ended 5 s after its date. At 5626 a held position was taken to have been on its way before an edit, although it was timed after it.
- **Fix:** under rules V3 each operator notes which of its edits have had their ten seconds. Only those give cause to reclassify a marked device, as in the sweep itself. For 5626, the sweep asks whether the device is behind the edit with its held positions believed.
- **Wrong guesses:** that the model was right throughout. It had the same flaw where the mark came from an edit in force, and 4 seeds in 1,500 differed until it had the rule too.
- **Cost:** two numbers for each operator in a checkpoint.
- **Test:** `EditTest.aLaterEditHasItsOwnTenSecondsAllTheSame`, and `SimulationTest.anEditIsPresumedOnlyWhenTheModelPresumesIt` and `aHeldPositionFromAfterAnEditGivesNoCauseToPresumeTheNext`, which fail without the fixes.
