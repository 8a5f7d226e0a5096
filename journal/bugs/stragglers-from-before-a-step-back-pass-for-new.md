# Stragglers from before a step back of the clock passed for new positions

- **Found by:** a model, with the grid of [what reviews name](../what-reviews-name.md), in 5 of 576 trips.
- **How it showed:** A clock was set back by an hour, and the last one or three positions before that came 20 minutes late. The track had not yet reached their times again. The engine judged them as the newest, so the device entered a zone that it had long left, and nothing was named.
- **Cause:** Their `seq` is lower and their times are later than any seen, which is how a restart of the counter looks.
- **Fix:** The judged runs on either side of a step back stay apart, so they still show which numbers were skipped there. A position that has such a number, and keeps step with the run before, is late. A review then places or names it.
- **Wrong guess:** that a tracker which goes back to a stored counter and sets its clock right sends the same rows. Its times would be those of the present, and not the next after the last before the step.
- **Test:** `GivingUpTest.thoseThatAreTimedLaterThanAllTheRestAreNamedOrRight`.
