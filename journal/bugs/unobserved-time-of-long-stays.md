
## Four more, from long trips

The trials' trips were shorter than a review's window, so none had tested that subtraction. Of 280 trips of two or three days, 5 ended with a wrong `unobserved_s`, by up to 16,860 s. Once those were cured, 1 of 320 did.

| Trips | Cause | Fix |
|---|---|---|
| 58, 92, 128 | The backlog came just after its wait. The run without it ended before it had counted the gap, so the gap was never taken off | A run also gives the gaps that it had yet to count |
| 44 | A review came before the engine had reached the late positions, and the dossier then forgot them | Later reviews count from the track |
| 223 | Arrivals were compared to the second, so a review amid a backlog took off again what the last had | They are compared to the millisecond |
| 335 | Positions that were overtaken, but came within their wait, were taken for late | The dossier keeps the times of up to 32 entries' late positions. With more, and several gaps, the review counts from the track |

`TroubledTripsTest.longStaysEndWithTheirUnobservedTimeToo` has one of each.

One more long trip, 424, had a visit that began four hours early. Its truck reported every 30 s and stood 11 m outside the depot. Four hours held under 512 positions, and the cold run let it in.
A review that would move a visit now goes back until it is warm.

Of 300 new long trips, number 1275 was then wrong. It has no `seq`, and two long steps had taught the engine that the third was no gap. So that part of its backlog was dropped as copies, with no review.
A seeming copy with no `seq` is now reported wherever it lies in its run, unless its hash is known.

Of 120 more, number 2117 lost 1,400 s. The run without the late positions did not find its stay in a bay, and that was taken for nothing outside the window. It is now counted from the track.

## A track that is cut

Counting from the track took for granted that all of it is there. Retention drops its start, and `SavedTrack` leaves out all that lies before a clock fault.
This was found by reading, and four tests in `AwkwardCorrectionTest` then showed it.

| Stay | `unobserved_s` was | It is |
|---|---|---|
| An early outage has expired, and two later gaps are filled | 0 | 1,010 |
| An early outage has expired, and a backlog is judged in parts | 310 | 1,320 |
| The clock stuck after an early outage, and two later gaps are filled | 0 | What it was before those gaps |
| It is split, and the clock stuck in its later part | 1,529.9 and 0 | 1,010 and 519.9 |

The first idea was to fall back on the window's subtraction. It was not built: no window holds both ends of a gap that is judged in parts, so that gap would never come off, and it cannot share out a split stay.

A count now follows the rows on both sides of a fault, and says whether it is sure. If not, it is made up by the published time, less what the same track gives without the late positions.
Whatever the track misses is missing from both counts, and cancels. Later parts of a long backlog must take nothing off again, while positions that a review left out still must, so `Latecomers` tells the two apart.
With every count forced to be unsure, the five long trips of `longStaysEndWithTheirUnobservedTimeToo` still end right.

Three things remain estimates on a cut track, by reading. A split stay that is cut on both sides gives all that is missed to its first part. Where the dossier no longer has the late positions' times,
an overtaken one among them is taken for late. And positions that come between the parts of a long review are taken to be counted already.

## A backlog that is held first

The split stay was also tried with a clock that was set back, and kept its filled gap: 920 s for 310. That has another cause. `Vetting` held the backlog for a second before `Past.dropCopy` reported it,
and `Latecomers` takes only rows that came with the report or after it for late.

Having a `LateStretch` say when its first position came cured that, and was worse. `Vetting` takes dismissed rows again 87 s later and they are reported again, so the gap came off twice: 400 and 0 s for 1,010 and 520.
So only a row that was set aside as it came is dated back, and not one that was dismissed as a copy first.

## Edits within sleeps, imports, and a track that is cut on both sides

The developer, a model, found the first two with wider stories in `TwinsTest`, and the others by reading.

| Stay | Cause | Fix | Test |
|---|---|---|---|
| An edit began or ended it within a sleep. It lost up to 4 hours | The count went from position to position | It takes the stay's part of the step at each end | Stories 10,467 and 10,726 |
| An import filled a gap, and the same positions then came live. The gap came off twice | The subtraction took them for new | In a recomputed period it is counted from the track, with the imports | Stories 735 and 10,417 |
| An import filled a gap of a stay that went on long after the period | The splice kept the greater of the two times | The rest of the stay is counted | `RecomputingAsLiveTest.anImportFillsTheGapOfAStayThatGoesOnLongAfterThePeriod` |
| It was split, with retention on one side and a clock set back on the other: 800 and 520 s for 1,010 and 310 | Sorting by the wrong clock left a hole | A faulty stretch is counted as it came | `AwkwardCorrectionTest.aStayThatIsCutOnBothSidesIsSharedOutRightly` |

All but the third test were seen to fail. The other two estimates on a cut track have still not been reproduced.

## Gaps that the engine has yet to add

Trucks under a retention of 200 s [showed this](../reviews-without-the-past.md#unobserved-time): about 1 in 100 kept 2 to 4 s on a stay whose start was gone, with nothing named.
With the whole stay in its window, the next review repairs such an error. Without it, the error passes for time from before the window, and stays.

| Truck | Cause | Fix |
|---|---|---|
| 52 | The live engine had added a gap. The run without the late positions had given it up too, but still doubted the positions after it | Such a gap counts among those that a run awaits |
| 210 | The engine mended two stragglers that changed none of its own stays. A review had lengthened one over them, and the next did not know that they were late | They are latecomers while a device is under review. They count as taken off only for stays that the engine had open |
| 524 | The run had added a gap, and the live engine added it again afterwards | `Joinery.lead` takes off what a run has counted beyond the published stay |
| 489 | The stay's exit was in dispute, so the review passed over its zone and forgot the late positions | That review waits too, for up to a minute |

With the first two fixes, 2 of trucks 0 to 599 were wrong, and those gave the other two. With all four none is. Nor is any of the fresh trucks 600 to 899.
Saving the count with each state of the filter would replace the subtraction, and has not been tried. The two estimates on a cut track that were only read are unchanged.

## The last two estimates

One of those was reproduced at last. A stay's start had expired, a backlog came in 40 entries, and one position after it was overtaken and yet in time. The review took that one for late, and the stay got 990 s for 1,010.
The dossier keeps the times of 32 entries, so the review cannot tell. It now names the late positions' stretch if it has had to make up a count, and some position that it takes for late came within the longest wait. `AwkwardCorrectionTest.orItIsNamedIfTheReviewCannotTellWhichPositionsCameLate` has the case.

It also names a count that it makes up in a later part of a long review, since more positions may have come between the parts. Nobody has shown a wrong one there, so that name is mostly needless. It takes a stay that is longer than the retention or has a fault of its clock.
Joining the nearest of a dossier's times, in place of dropping them all, would make the first case right. That changes what replicas store, and would still be a guess beyond 32 gaps, so it was not built.
A reader found a price. A review that overrules the engine's doubt of a clock is dropped if it names anything, and now also for such a guess. Its stretch is then given up and named, where it used to be corrected. That takes a mistaken doubt within a stay that is longer than the retention. It was not run, and is not mended.
