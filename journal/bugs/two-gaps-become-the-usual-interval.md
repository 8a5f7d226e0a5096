# Open: with no `seq`, two gaps in a row hide a third

- **Found by:** playing `Itinerary`'s trucks with no `seq` to a bare engine, with stalls, while looking for another needless naming.
- **How it showed:** 12 of 6,000 sound trips had a stretch named. With at least four live positions between gaps, none of 20,000 had. It is the same with losses as small gaps, and positions in step, switched off.
- **Cause:** with no `seq`, `Timeline.offer` takes every step for an interval, or a device that slows down could never be learned. Two gaps in a row so become the usual interval, and the next gap is on that beat and leaves no hole.
  Its late positions then lie inside a judged run. In 11 trips they went to an older hole, and in one they passed for a clock that was set back. The naming is honest, since the order is wrong.
- **Fix:** none yet, and neither of these was tried. Late positions that fill a hole could take its step out of the intervals again. Or a step that is several times the shortest of the last four could leave a hole, which would cost each device that parks two more outages.
