# Late positions correct visits, by judging saved track again off the live path

Subject: Visits and recomputing. Status: current.

## The problem

Release 0.3.0 read a late backlog inside the engine, as a twin device. That could log a whole visit as `late`, or move the time of an alert at the outage's end. It could not split a stay, add a second visit, or see into a small gap,
because the alert log forbids those alerts and visits had no life apart from it. Through Traccar, a buffer that came 8 s late billed a van in two zones at once.

`TroubledTripsTest` measures it. A trip is one to three hours among docks, bays, a toll line and a dated revision, at 2 to 60 s, with noise, glitches, sleeps, reboots or no counter. Half of its stops are on an edge.
It is sent once in time, and once after up to four mishaps: a stretch comes 4 s to 22 h late, reversed, shuffled, thinned, repeated, or holding up all that follows. Both must end with the same visits, to the millisecond.

## Options

| Design | For | Against |
|---|---|---|
| More kinds of amendment from the twin | It is already there, and deterministic | The engine holds only a hole's two ends. A second backlog for the same hole, a hole that it has forgotten, or a stay that spans two holes all need the track. It cannot serve a past month |
| Keep each device's recent track and the filter's state in the engine, and roll back | Exact, with no warm-up | A day at 5 s is 17,000 positions, or about 100 kB packed, where a device has 0.5 kB |
| Every replica reads its archive while it applies the entry | No second entry | Disk reads on the live path, three times over. A damaged segment would stop the shard |
| Work out visits from the track whenever they are read | Nothing to keep in step | A month's bill would judge a month of positions, and there would be no versions to announce |
| **The owner judges the stretch again from the archive, and logs the differences** | Costs nothing until a position is late. Any stretch will do, so it can serve recomputing too | The run starts cold, and its result can be overtaken |

Only the last was built. The others fail on arithmetic.

## How it is laid out

**Dossiers are notes, not engine state.** The engine only reports late positions, as it reports alerts. `Dossiers` turns those into a note for each device, on every replica. So checkpoints, splits and backups needed no new format,
and the order stage could be rewritten meanwhile.

**A verdict is a compare-and-swap** on the stamp at which its dossier last changed. Any alert or late position of that device changes the stamp. A verdict that comes twice, late, or from an owner that was behind is passed over, and the dossier is still there to be reviewed again.

**A correction is a group with no alerts** in the alert log. I first meant to add a kind of amendment, but those have no place of their own within an entry, and the feed of changes needs one. As a group it has a place, wakes waiting readers,
and is split, spooled and expired with the rest. The feed of changes is then the alert feed with another way to fill a page: exits are first versions, so an ordinary visit costs no byte more.

**A visit is listed at its first version's place**, with its newest contents. Listing it at the newest would repeat a visit that is corrected between two pages. Each correction carries the span of all its versions' times, so a search for any period that one touched finds the newest.

**Open stays are differences kept in the dossier**, since the engine must not change. When the engine's exit comes, the same entry voids it and publishes the true first version. A reader of the feed therefore looks only within that entry.
Amendments of earlier releases count as part of version 1, and none is written any more.

**Comparing is a splice.** For each zone the true visits replace the published ones between two moments at which both agree on whether the device was inside. If they do not agree at the first, the window is widened.
What a stay had unobserved outside the window is found by a second run without the new positions.

## What "in time" means

My first clock for the run gave each position its real arrival, but none later than a position taken after it. That left three kinds of wrong trip, none of which had a single late position:

| What happened | Cure |
|---|---|
| A dated revision reached a silent device by `presumed`, and then its backlog came in order | The engine reports a position that is older than an alert which was presumed |
| In time, a sleep among bays was settled by `presumed`. Held up, the same sleep took no time, and the next position chose another bay | `UnseenSilence` reports it |
| The same, in a trip that was held up from its first position | The run goes at the positions' own pace, with the least delay that any of them had |

The other way to make both agree is never to presume in a review. But then a truck that rolls in, switches off and later drives away would lose its visit, though nothing was late.

## What each step gained

Wrong trips of 2,000, with the order stage of 0.3.0. They have 47,321 visits.

| Step | Wrong |
|---|---|
| No reviews: only `late` alerts, and no amendments | 1,022 |
| Reviews, warmed up on 128 positions, and presumed edits reported | 13 |
| The same from each trip's first position | 9 |
| 128 positions, a change confirmed over 4 h, unseen silences, own pace | 4 |

On 2,000 other trips that left 5. Warming up on 512 positions mended two, and watching the device for 512 positions after the stretch mended three. I had guessed that the filter forgets in a few dozen positions, but its estimate of noise lasts for hundreds.
In all that were left, the live engine had taken a late backlog for the present, or misordered its reboots.

With the new order stage and the guards below, 13 of the first 2,000 trips are wrong, and 12 of the others. The same 13 are wrong if the node spares itself throughout.
None of 500 trips of 5 to 15 hours is, so the window is not exact only because trips are short. `replay --visits` of 40 minutes of `day`, with 358 late positions, gives the same 5,114 visits as the same rows in time.

## Doing no harm

This section and the next tell of the first design. [Sound clocks](sound-clocks.md) and [no review left out](no-review-left-out.md) replace its veto and its dismissals.

A review trusts the positions' own times. To see what that does to a device with a bad clock, I sent 1,000 trips in time with leaps, stuck clocks and wild times, once with reviews and once without. Any difference is then a review's doing.

| Guard | Trips changed |
|---|---|
| Only a count that leaves off and returns | The check of the feed failed, and a stuck clock had rewritten a whole trip |
| A count that goes on at any other time than the next | 70 |
| No run across a moment at which the live engine estimated or shifted a time (`ClockDoubts`) | 27 |

Of the first 20 of those 27, about 12 gained a visit just before their first position, which is what a late position with no counter looks like. Three mixed a leap with positions that had no time.
The failed check was a real bug: a stay that was removed before it closed was not found when the next review chose an episode for the same start.

The last guard has a price. The new order stage takes about 1 sound trip in 160 for a new clock. Reviews used to repair half of those, and now leave them: 12 wrong trips of 4,000 became 25. I chose not to overrule the engine,
since its alerts are wrong there too, and a true leap put back into a bill is the worse error. See [the bug](bugs/sound-backlog-taken-for-a-new-clock.md).

With the order stage of 0.3.0, that guard left 11 of the first 2,000 trips wrong. Two changes made it 7: a clock that is set back is left to the checks of the track itself, and a leap is disproved by positions in the time leapt over.
The second gained nothing by itself. The trips with bad clocks that reviews changed went from 48 to 49 of 1,000, on that stage.

One guard was too strict. With no counter I took two places at one time for a stuck clock, but a buffer often ends with the live position again, a few metres off. They must now be 30 m apart.

## Cost

The `day` workload has one late position in 1,000, nearly all single stragglers. `experiments/ReviewCost.java` plays 20,000 of its devices for 50 minutes, cuts a segment each minute, and counts the reviews' CPU over the second half.
The machine was at a load of 80 to 180 on 32 cores, so read the ratios and not the times.

| Version | Stragglers reviewed | CPU a late position |
|---|---|---|
| Dismiss only if the device has had no alert since. Review the rest at once, and follow each up | 28%, and about five times each | About 5 ms, on three cold nodes. 22% of their samples |
| Dismiss by the zones of the straggler's own moment. Review the rest once, after ten more positions | 19% | 970 µs |
| The same, but dismiss nothing within 8 m of an edge | 29% | 1,220 µs, and no trip the better. Dropped |
| No look-ahead arrays in probes that never look ahead; no string for each row when a head is indexed; the exit margin allowed for | 16% | 530 µs |
| Refuse for a corridor only within 10 m/s of the interval, not 40 | 12% | 510 µs, with the new order stage and a busier machine |

A dismissal takes 12 to 30 µs and a review about 3 ms. Of a review, a third is the run, a third is finding the device's rows, and a tenth its visits. Just under 5% of stragglers really change a visit or its `unobserved_s`, so triage cannot gain much more.
At 800 late positions a second this is up to 0.4 of such a core, which is too much for a cluster that should take two. It was not measured at full scale, where a window spans more files. What to try next:

- Serve all due devices in one pass over each head and segment. A review now opens each segment by itself, and scans all its operator's keys in the head.
- Keep the filter's few words of state with a gap when it is given up. A straggler's run could then start there, with no warm-up, and be ten positions long.

Dismissal is not exact: of 1,000 trips with about 2,000 stragglers, 32 were wrong with no reviews, none with full ones, and 4 when sparing. Those four were far from any edge, and changed what the filter had learned.
So a node dismisses only while reviews take over 1% of a thread, and a small cluster is exact.

## For recomputing and erasure

`Window`, `SavedTrack`, `TimelyRun`, `Splice` and `Findings` take any stretch. A recomputation differs in three ways: `TimelyRun` would give every position the newest catalog version, verdicts would be kept aside until they are applied,
and a month needs slices, since a review holds at most 250,000 positions. Imported history would be saved without touching a dossier. An erasure can announce its visits as `Correction.Kind.REMOVED`, and must also drop the device's dossier, whose stragglers are places.

## How far a review reaches

These details of 0.4.0 go with [the manual](../docs/concepts/visits.md).

A review begins at least 512 positions before the late ones, so that the [filter](../docs/concepts/alerts.md#what-is-believed) is in the state that it would have had. If any visit moves, it begins at least
four hours before them. The device stays under review for its next 512 positions, while the live filter still remembers the gap.

A device is also reviewed in these cases:

- An alert was `presumed` from a silence that turns out to be an outage, or a backlog holds a silence from which one would have been.
- The engine has guessed that the device's clock changed, since a shuffled backlog can look like that. If the whole track joins up in the order of its times, the review overrules the guess.

A review takes a clock to be wrong if the counter, or the rhythm in which positions came, leaves off at one time and goes on at another. With no `seq`, it cannot tell a lone wrong time that comes out of rhythm from a late position.
