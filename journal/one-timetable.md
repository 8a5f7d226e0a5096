# One way of judging a saved track again

Subject: Visits and recomputing. Status: current.

## The problem

Testers, all models, showed 31 ways in which a review, a recomputation or an import gave wrong or missing visits. Most had one cause.
The live engine, the review's run and the recomputation's run each had their own rule for which clock, revision and cluster event a position had met, and every disagreement was published as a correction.

## What we chose

`Timetable` says what each position meets, and `TrackRun` plays that. A recomputation differs from a review only in knowing its dated revisions from the start.

| A position that | Is played at | Meets the undated edits of | Knows the dated revisions of |
|---|---|---|---|
| Came live | Its arrival | Its recorded version | The same |
| Was held up, or came late | Its own time | That time | Its arrival, or that of the position which overtook it |
| Came in a recording | Its own time | Its upload | Its upload |
| Is history | Its own time | Its last import | The job |

The live engine needed one change to agree with this. A zone that began and ended within a sleep of a recording gave no visit live, but did in a recomputation. From rules 5 such a sleep starts a review.

## What lost

| Option | Why not |
|---|---|
| Play a recording on a clock that is shifted to its arrival, as reviews did | Every dated revision is due at the first silence |
| Play everything at its own time, as recomputations did | The days before an upload count as silence, and undated edits land in the wrong places |
| Record more with each row | The version and the moment of arrival were enough, but for whether the device kept our time, which a search finds. Rows that are already stored would have needed the same rules anyway |
| A control run without the late positions, publishing only the difference | It was not built. It doubles the cost, and would keep the visits that 0.4.0 has miscorrected. The tests make the comparison instead: a recomputation with nothing new must find nothing |

## How we know

`TwinsTest` tells seeded stories with sleeps of hours, recordings, dated and undated edits, job zones, reclassifications and retirements. Of its first 100 stories, so many differ from their twins:

| Check | 0.4.0 | The first version of this design | Now |
|---|---|---|---|
| A recomputation with nothing new | 20 | 5 | 0 |
| Late positions | 33 | 5 | 0 |
| Imports that overlap live positions | 100 | 5 | 0 |
| Backdated revisions | 36 | 5 | 0 |

Those five had three causes. An edit was in force for the whole tick that led up to it, so a long silence met it hours early. The jump to the cluster's clock started sweeps. And the live engine missed zones within a sleep, as above.

The stories keep late stretches ten positions away from what the operator does, and have no retention, erasure or clock fault. Those have only single cases in `ReviewsKeepRightVisitsTest` and `RecomputingAsLiveTest`.
