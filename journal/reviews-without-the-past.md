# Reviews that lack the device's past

Subject: Visits and recomputing. Status: current.

## The problem

The track filter remembers some 500 positions. Once retention had left a device fewer, a review began with a cold filter, which has another exit margin, and published that run's visits.
A checker on a cluster found 13 to 19 of 60 devices changed in silence. In one script a backlog that lay wholly inside a dock cut a visit from 78 s to 32 s.

A [control run](control-runs.md) was meant to prevent that. But it gave way for a whole visit once anything differed, if only `unobserved_s`, and for every visit that had been amended.

## Options

The developer, a model, measured each on `Shuttle` trucks: six minutes, a backlog about twice a minute, and a retention of 200 s. A truck is wrong if any visit differs from that of a twin which got everything in time. With no retention, none of 600 is.

| Design | Wrong |
|---|---|
| Release 0.5.0 | 219 of 600 |
| `Merge` alone: each enter and exit stays, unless runs with and without the late positions differ there | Over 140 of 600; the listing was cut off there |
| `Merge`, and the noise at the window's start solved from the live filter's present noise | 38 of 300 |
| The same, solved from what the last review had learned | 15 of 300, with up to 40 runs a review |
| **`Merge`, and saved states of the whole filter** | 6 of 600: five in `unobserved_s` alone |
| The same, with the changes to unobserved time below | 3 of 300, in `unobserved_s` alone. One more change then cured one of them |
| The same, with [four more](bugs/unobserved-time-of-long-stays.md#gaps-that-the-engine-has-yet-to-add) | 0 of 600, and of 300 fresh ones |

The third and fourth are in `experiments/noise-from-the-present.patch`.

I expected the merge to be enough, since it keeps every end that the late positions do not touch. But they touch far more than their neighbours: what they teach the filter moves exits minutes later by a second or two, and a cold run cannot tell that from its own error.
Solving for the noise then stalled at 5%. The filter also remembers whether the device stands and where, and one wrong step there lasts.

## How it works

- The engine already kept the filter's words at each gap, to read its backlog. It now hands them to the dossier with the late positions. This costs an ordinary position nothing.
- The live filter never learns from late positions. So, if a retention is set, each review leaves up to 16 states of its own run for the next. That is about 1 KB for each device under review, and nothing with no retention.
- A review that lacks the past goes on from the first state that lies in its track, and is taken at its word from there.
- With no state, as for a straggler whose gap was forgotten, the run takes the live filter's present noise, and `Merge` decides. Where the runs misjudge an end even without the late positions, a change smaller than that error is dropped. A larger one is published, and its stretch is named.

`Merge` also serves recomputations that lack the past, tracks that older rules judged, and reviews [after an erasure](bugs/erasure-changes-later-filtered-visits.md).
Raising the rules to version 6 had made a recomputation judge tracks of 0.5.0 afresh, with no control, and a review always had. `UpgradedTracksTest` shows both.

## Unobserved time

A stay that began before the kept track has its filled gaps taken off what was published. That assumes that the engine had added them, which it does only with a position inside after the gap.
A review that came just then took nothing off, and the engine added the gap afterwards. Such a review now waits up to a minute. After that it goes ahead, and leaves those late positions in the dossier for the next.

## What failed

- A visit kept its published unobserved time wherever all runs agreed on theirs. On a cluster, a job zone expired within a gap that only the live engine had counted. A trusted run now gives it.
- A recomputation first trusted its run for every corrected visit if an earlier job was noted. But applying a job replaces that note, so a preview and its application differed. It now goes by the visit's revision.
- The first run without the late positions also dropped overtaken ones from before the stretch, and a glitch among those split a visit.
