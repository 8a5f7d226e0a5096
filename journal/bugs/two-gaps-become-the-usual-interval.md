# Open: with no `seq`, two gaps in a row hide a third

- **Found by:** playing `Itinerary`'s trucks with no `seq` to a bare engine, with stalls, while looking for another needless naming.
- **How it showed:** 12 of 6,000 sound trips had a stretch named. With at least four live positions between gaps, none of 20,000 had. It is the same with losses as small gaps, and positions in step, switched off.
- **Cause:** with no `seq`, `Timeline.offer` takes every step for an interval, or a device that slows down could never be learned. Two gaps in a row so become the usual interval, and the next gap is on that beat and leaves no hole.
  Its late positions then lie inside a judged run. In 11 trips they went to an older hole, and in one they passed for a clock that was set back. The naming is honest, since the order is wrong.
- **Fix so far:** Late positions that lie in a hole replace its step among the intervals with their own. [NoSeqSweep](../experiments/NoSeqSweep.java) stalls every second request, and of its 3,000 trips 959 were named before and 233 now. The first test passes.
- **What is left:** gaps whose backlogs all come after the third, since up to then the input is that of a device that has slowed down. A hole for each step that is several times the shortest of the last four would cost each device that parks two more outages, and would only move the fault to the fifth gap.
  The whole cure is to make a hole afterwards wherever late positions fall, for which the engine would need the device's state at any past position. A review has that.
