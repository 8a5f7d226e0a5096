# A glitch in a shuffled backlog with no `seq` began an epoch
- **Found by:** the developer of the order stage, a model, who [played the audit's fleets](../experiments/audit-timings/) of 30 seeds under random timings.
- **How it showed:** A strict device's backlog was whole and on its beat, and was judged out of order, in new epochs. In a small generator with one glitch, that befell 25 of 400 trips.
- **Cause:** `StatedOrder` distrusts a position that came well before both of its neighbours and does not lie between them, since a live position by a slower clock looks like that. So does a glitch that the shuffle put in an early request.
- **Tried, and undone:** That test was left out if the track had exactly one position at every beat, since another clock would have left a beat empty, or filled one twice. None of the 400 trips went wrong then, but a case of `JourneyTest` did (streets, seed 11015689, reversed). Why is not known.
- **Fix:** A position that is on the beat of both neighbours, and came in one request with others, is a glitch. A live one by another clock would have come alone. No journey got worse.
- **Wrong guesses:** That the delay of look-ups was to blame, since only some timings showed it.
- **Test:** `SoundTrackerTest.aGlitchInAShuffledBacklogWithNoSeqIsNoOtherClock`, which fails without the fix.
