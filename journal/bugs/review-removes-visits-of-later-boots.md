# Open: a review removes the visits of boots that share their times
- **Found by:** the tester of the engine's fixes, a model.
- **How it showed:** With a rising `epoch` and a clock that starts again at each boot, three enters left one visit, and nothing was named as unjudged.
- **Cause:** The guess is that a review takes rows with equal `seq` and time for copies, whatever their `epoch`.
- **Fix:** [One is written](../experiments/not-yet-tested/reviews-across-boots.patch), and has yet to pass the whole suite.
- **Wrong guesses:** None.
- **Cost:** Not known.
- **Test:** The patch has one.
