# Two rows that came again were put into an outage, and the track was named

- **Found by:** a sweep of `TogetherIT`'s trucks with no `seq` through one engine, with stalls and repeated requests. It showed in 1 of 2,700 trips in which one request in eight came twice.
- **How it showed:** A request of two rows came again after the next had been judged. The truck later had an outage, and was named for a fault of its clock over nearly three minutes.
- **Cause:** The copies were rightly held as suspects. `Tangle` then cleared them, since they lay a short step from the last place, as any retry does. Only suspects are looked up, so they passed for a clock that was set back.
- **Fix:** Places clear no run with no `seq` while a look-up can tell. In [NoSeqSweep](../experiments/NoSeqSweep.java), 1 of 3,000 such trips was named before, and none now.
- **Test:** `UnevenArrivalsTest.norDoesARequestThatComesAgainBeforeAnOutage`.
