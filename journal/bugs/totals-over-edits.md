# Totals were wrong where a stay met an edit

**Found by** a model that tested 0.6.0, in five scripts.

| What happened | Cause | Fix |
|---|---|---|
| New hours from Friday were applied to the Monday of a stay: 15 hours for 43 | The whole dwell went by the exit's revision | `VisitPart` cuts the dwell wherever a revision took effect |
| A joined stay was billed wholly to the customer of its last visit. A `tag` did the same | Only the last visit was asked | Each visit goes under its own value, and the free time is the stay's first. A visit that lacks the tag divides a stay |
| A joined stay that retention had cut passed for whole | Only the period of exit was vouched for | Each stay reaches back to its start less the gap. That is done before `min_dwell_s`, which a cut stay may fail |
| A misspelt property, tag or device gave a blank invoice | Nothing looked for the name | A 404 |
| `all_operators` with `device` was a 400 | The slot of a device of the operator "" was asked for | All shards are asked |

While writing the model I found one more. A stay that an edit ends has that edit's revision, so moving a dock and giving it to a new customer billed the old stay to the new one. Such a visit now goes by its last part.

## Choices

**A single visit over a change of customer stays whole,** under its exit's value. Sharing it out by the second is fairer for a trailer that stands for weeks. But the manual has always said that a property is the visit's revision's, and programs add up `include=zone` to check totals. Sharing would also leave the first part of a stay unbilled when someone adds or corrects `customer` while the truck is inside.

**A visit does not record its enter's revision.** So a part goes by time, among the revisions up to the visit's own. Only time from before the zone was drawn goes by the undated revision that the visit met.
My first rule gave the whole dwell to a visit's own revision if that was undated and saved after the dwell, which I took to mean a recording. A tester showed that a retirement and a late uploader look the same, so that an operator could zero a locked time's bill. Tags also still went by the edit that ended a stay. Both are mended. A retired device's visit still has the tags of its retirement, as it had while it was open.

**What compaction drops** is stood in for by the oldest kept revision. That can change `in_hours_s` only for a stay that began before the retention and the three days of `--backlog`.

**Cost.** A visit takes one more look-up of its zone. Denying a property reads all of the operator's zones, and happens only if no visit had it.

**Tests.** `TotalsOverEditsTest` compares totals with a count hour by hour, through edits, joins and a month's end. `DroppedPeriodTest`, `HoursAndTotalsTest` and `SharedSitesTest` have the rest. Each fails without its fix.
