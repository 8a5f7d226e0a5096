# Stragglers from before a step back of the clock pass for new positions

This is open. A model found it with the grid of [what reviews name](../what-reviews-name.md), in 5 of 576 trips.

- **How it shows:** A clock is set back by an hour, and the last one or three positions before that come 20 minutes late. The track has not yet reached their times again. The engine judges them as the newest, so the device enters a zone that it has long left, and nothing is named.
- **Cause:** Their `seq` is lower and their times are later than any seen, which is how a restart of the counter looks. A review then has no late position to correct anything by.
- **Not tried:** The counter had passed over just these numbers, so the engine could name them, if it still remembered that gap. A tracker that goes back to a stored counter and sets its clock right sends the same rows.
- **Test:** `GivingUpTest.thoseThatAreTimedLaterThanAllTheRestAreNamedOrRight`, marked as a known bug.
