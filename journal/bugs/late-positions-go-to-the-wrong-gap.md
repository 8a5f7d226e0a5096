# Late positions went to another gap than their own

- **Found by:** a model that tested 0.6.0, with the gate of sound trips. It was the gate's commonest failure.
- **How it showed:** A van with no `seq` sent six dropped positions. Its `late` alerts had a made-up `seq` or went back in time, and its sound clock was named.
- **Cause:** Gaps lengthen the usual interval, so the late positions were chained into runs that crossed judged ones, or each other. The search put each run into one hole, and `LateOrder` borrowed numbers for what did not fit.
- **Fix:** `Latecomers` gives each position of such a run the hole of its own time. `Weave` joins runs that lie among each other, and a late backlog whose times rise is not searched for another order.
- **Wrong guess:** that a run could keep the place which the search had found it to follow. That left ten of 20,000 trips wrong, and no test of faulty clocks needed it once look-ups had the say.
- **Test:** `SoundOrderTest.withNoSeqEachDroppedPositionGoesToItsOwnGap`.
