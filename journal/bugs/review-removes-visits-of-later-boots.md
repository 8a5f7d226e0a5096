# A review removed the visits of boots that began at the same time

- **Found by:** the tester of the fixes to the engine, a model.
- **How it showed:** A logger with `epoch` and `seq`, whose clock starts from one time at each boot, had three right visits. A review left one.
- **Cause:** Rows with the same time and `seq` counted as copies, whatever their epochs.
- **Fix:** If their epochs and places differ, that is a fault of the clock, and the visits there stay as they were judged live.
- **Wrong guesses:** None.
- **Cost:** A recomputation names such a stretch as unjudged.
- **Test:** `ReviewsKeepRightVisitsTest.bootsThatEachBeginAtTheSameTimeKeepTheirVisits`, which fails without the fix.

## Open: a review removes the visits of boots that share their times
- **Found by:** the tester of the engine's fixes, a model.
- **How it showed:** With a rising `epoch` and a clock that starts again at each boot, three enters left one visit, and nothing was named as unjudged.
- **Cause:** The guess is that a review takes rows with equal `seq` and time for copies, whatever their `epoch`.
- **Fix:** [One is written](../experiments/not-yet-tested/reviews-across-boots.patch), and has yet to pass the whole suite.
- **Wrong guesses:** None.
- **Cost:** Not known.
- **Test:** The patch has one.
