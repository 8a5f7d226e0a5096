# A differing copy began an epoch

The audit of seed 7, run for 90 s in place of CI's 12 s, gave wrong alerts for five devices, with faults and (for two) without.
Four had sent a copy with the `seq` and time of an earlier position, and a place 220 m off. The first copy should win.
Their saved rows, fed at their arrival times to one bare engine, gave the wrong epoch for three and a copy that stayed held for the fourth. So it needs no restore, meter or lead.

## Cause

Another place at a judged time is what a second count or clock looks like, so the look-up calls the copy new, and it is held as a run of one.
`Patience.isProven` counts the positions of the whole line, so the sound positions after that run prove it.

| Rows | What happened |
|---|---|
| 1, 2, a copy of 1, 3 to 34, an outage | The copy stayed held, and was placed in the outage as a restart |
| Copies from the old count, beside a true restart | They stayed held, and seemed to belong to the new count |
| No `seq`: a batch with old copies, which ends in a copy of its last row | That copy was a run of its own, and only ties within a run were taken for copies |

## The fix

One position alone, with a number and a time that have been judged, is a copy.
`Past.dropStrayCopy` drops it once the front has gone on for five turns. `Front.isLoneTie` takes it for a copy if it ties with the last position.

The first try dropped any lone position that a judged run spans. That lost true positions in `JourneyTest`'s seeds 7017770 (no `seq`) and 1002819 (two reboots and a corrected clock).
So the position must have a `seq`, and lie within half a step of when that run had the number.

It cures the four devices' saved rows and passes the unit tests. It was nearly dropped for failing `SimulationTest`'s seeds 1029 and 1211, which was [another bug](upload-passes-its-floor.md).
With it, two more audits showed wrong alerts only for devices with no `seq`, among those listed. That kind has [its own fix](known-differing-copy-without-seq.md).

## Not covered

- A copy that fewer than five positions follow, or from a run with uneven intervals, was left to the costs, and misjudged 11 of 1,500 generated trips. [Such a copy now stays out of the order](../live-order.md).
- The fifth device had no `seq`, and its backlog came 5.7 s after the live position, on a starved cluster. Its wait is 3 s plus our delay. Its gateway was probably [waiting for a slow edit](slow-edit-makes-backlog-late.md).
