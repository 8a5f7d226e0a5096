# Open: with no `seq`, four gaps in a row hide a fifth

- **Found by:** playing `Itinerary`'s trucks with no `seq` to a bare engine, with stalls, while looking for another needless naming.
- **How it showed:** 12 of 6,000 sound trips had a stretch named. With at least four live positions between gaps, none of 20,000 had. It is the same with losses as small gaps, and positions in step, switched off.
- **Cause:** with no `seq`, `Timeline.offer` takes every step for an interval, or a device that slows down could never be learned. Two gaps in a row so become the usual interval, and the next gap is on that beat and leaves no hole.
  Its late positions then lie inside a judged run. In 11 trips they went to an older hole, and in one they passed for a clock that was set back. The naming is honest, since the order is wrong.
- **First fix:** Late positions that lie in a hole replace its step among the intervals with their own. [NoSeqSweep](../experiments/NoSeqSweep.java) stalls every second request, and of its 3,000 trips 959 were named before and 233 now. The first test passes.
- **Second fix:** while two holes are among a device's last four steps, a step that is over four times the shortest of those leaves a hole too. Nothing waits for it, and it adds no unobserved time. A device that parks and slows down pays two more remembered outages.
  That mends the third and the fourth gap. By itself it left the sweep at 234.
  At first it held for batches too, and `NamingTest` failed on seed 61,000,980, where a clock that was set right fell into such a hole. Now both ends of the step must have come live. It also held after a single hole, and then one step that a stray clock had shortened made a hole of each that followed, in seed 383 of `JourneyTest`.
- **Wrong guess:** that the 233 were hidden gaps. Nearly all had their hole. But by the lengthened interval, the first position of a backlog followed on from the backlog of the gap before, and joined that. It was then read as a clock that was set back.
- **Third fix:** a position that fits one hole by its own time and place lengthens no backlog of another, which left 4 of 3,000. In those, two backlogs came at once and were searched together. A batch that just fills a hole at its own beat is now late at once, and none of the 3,000 is named.
- **What is left:** after four gaps in a row with no backlog, the device has reported slowly four times, just as one that has slowed down. The fifth step leaves no hole. Its late positions count as copies and start a review, so the order and the visits are right, but a visit among them gets no `late` alerts, and nothing is named.
  The cure is to make a hole afterwards wherever late positions fall, for which the engine would need the device's state at any past position. Keeping a hole for every step would cost each slow tracker 350 bytes a position.
