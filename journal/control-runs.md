# Publishing only what new input changes

Subject: Visits and recomputing. Status: current.

## The problem

A recomputation or a review judged a saved track again, and published every way in which the result differed from the record. But a second run knows less than the live engine did.
Its filter is cold after a clock fault or retention, and it must guess when a sweep came. With nothing new, a recomputation changed a visit in 9 of 300 trips with clock faults, and found something in 6 of 400 sound ones.
A cluster test with a retention of 120 s had 12 of 821 right exits moved by a second.

## Options

| Rule | Outcome |
|---|---|
| Go on mending each guess | Needed for late positions in any case, and done. It cannot warm a filter whose positions are gone |
| **Judge the track without the new input too, and keep the record wherever both runs agree** | Chosen for recomputations, and for reviews that are cold or have shared times. None of the 300 faulty trips changes |
| The same for every review | Not built. A review also mends what the engine misjudged in positions that it did have, and there both runs agree |
| Play recordings at their arrivals, so that a run repeats the live engine | Not built. What an hour's pause between two uploads had wrongly presumed would then stay |
| **Play a faulty track as it came, with the late positions in their turn** | Chosen for [stays across a fault](bugs/stay-across-clock-step-is-not-split.md) |

## How it works

Where a run lacks the device's past or has newer rules, [a merge](reviews-without-the-past.md) has since taken the place of what follows.

`Control` groups the visits to each zone that overlap. A group stays as published if both runs agree on it and no correction has touched it, so what 0.4.0 miscorrected is still put right.
The control run lacks imported and overtaken positions, and meets a dated revision only once that was saved. It is made only for a device in which the first run finds something.

A sound track that 0.4.0 judged has no control, since today's rules are new input for it. A track with a clock fault gets a third run through the fault, and published visits that this bears out stay too.
Without that run, a recomputation undid what a review had rightly done in 12 of 300 trips.

If the control of a sound track differs from the record, that is our bug. The node logs it once for each job and shard, and `Jobs.preview` fails any test in which it happens.

## What failed

- With a list of `zones`, the first version took the other zones' visits for new ones. An existing test caught it.
- Visits that stood were spliced like any others. After a wild date they overlap, and one took another's start. They are now kept out of the splice.
- Ending a run's wait for an edit by an hour of waiting time dated the alert up to an hour early, since the engine counts its clock back within a tick. A reclassification does it now.

## Cost

A device whose visits would change is judged twice, or three times with a clock fault. It gets further passes until 512 positions lie before the period. None of this has been timed.
A recomputation no longer repairs what today's engine has misjudged in positions that all came in order.

## On a cluster

An independent checker ran 19 operators for two minutes, with late positions, imports and recomputations, while two nodes were killed and a fourth node made shards split. No visit overlapped another, or had wrong times.
One visit kept 0.2 s of `unobserved_s`, which a review takes for rounding. Four previews named a stay as still going on.
