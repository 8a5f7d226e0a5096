# Open: a clock that is corrected after an outage gives a visit too many
- **Found by:** `IndifferenceTest`, run on new seeds by a model.
- **How it showed:** at seed 30863, a clock that was 2 minutes slow until an outage ended gave two visits to a dock, and a right clock gave one.
- **Cause:** not known.
- **Fix:** none. There was no time to try one.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `IndifferenceTest.norInAnyRound`, marked as a known bug.
