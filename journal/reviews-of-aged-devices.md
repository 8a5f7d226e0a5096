# A node with many reviews lets the engine mend first, and repeats fewer

Subject: Visits and recomputing. Status: current.

## The problem

Reviews took 110 ns a position in the main number, which ends at second 150. [ReviewCost](experiments/ReviewCost.java) on 8,000 devices of `day`, from minute 50 to 69, shows **1,600 ns a position**.
At scale 1 that is 43% of each node's reviewing thread, just under the half at which reviews were [shelved](no-review-left-out.md). So a cluster that had run for an hour cost nearly half as much again as the benchmark showed.

Of 1,798 stragglers, 21 were reviewed in full. Each of their devices is then watched for 512 positions, which is 43 minutes, and every alert in that time brought another review of all of it.

**Nearly all of those 21 would have been [mended](mending-stragglers.md) a position or two later.** The engine tries again at each position, but the review came after 2 s, and a mending that follows a review clears nothing.
The earlier figure of 31 reviews for 4,722 stragglers fits only a node that shelves, and so waits by accident.

| Full reviews in those 19 minutes, of 4 to 7 ms each | Before | Their corrections | Watches paced | Follow-ups too | Mending first too |
|---|---|---|---|---|---|
| With a new late position | 48 | 7 | 49 | 49 | 5 |
| At each of the next few positions, after any review | 109 | 0 | 108 | 40 | 8 |
| At an alert of a watched device, or after ten minutes | 448 | 2 | 109 | 115 | 31 |
| **All** | **605** | | **266** | **204** | **44** |
| Look-ups for what the engine has mended, of 0.5 ms each | 101 | 82 | 101 | 101 | 113 |

## The rule

While reviews take over 1% of their thread, after a burst of 5 s, three kinds wait.

- A straggler that the engine is still trying to mend is left to it. That ends 40 s after its gap, or after a minute if the device has fallen silent.
- A watched device is reviewed ten minutes after its last review. A device with no alerts always waited that long, though its timely run may have a visit that the engine lacks.
- After a review that corrected nothing, the next waits up to a minute for the eight positions that end the doubt.

Nothing is left out, and `GET /v1/settled` ends all three waits. The price is that one correction in 15 comes some seconds later, and one in 45 up to ten minutes later. A node with fewer than two reviews a second waits for nothing, as before.

In a new fleet, of 80,000 devices and 150 s, full reviews fall from 587 to 271. Most come of a device's first position being late, which no mending can help.
**A little of that gain is only put off beyond so short a run:** about 40 are alerts of watched devices, of which a quarter come after ten minutes.

## Each review

| Change | Gain by itself |
|---|---|
| A device's records in the alerts' head are found by a chain, where all marks were read twice. Its exits and corrections come in one pass over the segments | Reading visits from a head and three segments of scale 1 takes 0.28 of the time, in a [Duel](experiments/Duel.java) of [RoundCost](experiments/RoundCost.java) |
| A review's engine makes its mender's twins and its rehearsal only if it needs them | 177 of 699 parts of a review's garbage, by a profile of allocations |

An aged review now spends 35% on its runs, 23% on reading 60 segments of positions, 18% on those of alerts and 9% on putting the track in order. Opening files and reading their trailers is a fifth of all.

## Not built

| Option | Why not |
|---|---|
| Keep a review's engine for the next | A window's start moves with each review, a run is ended by letting its silence pass, and a later row can change how earlier ones are timed. It could save about half of what is left |
| Keep the rows that a review has read | 4 kB for each watched device, for the reading of repeats alone, which is a third of what is left |
| Have the live filter take over the run's state, as after a mending | No watch would be needed. But live alerts would then depend on when a review came, and `replay` could not give them |
| Keep segments open | An erasure must know that no deleted file is held, and a repair replaces files |

**By these counts, aged reviews now take about 160 ns a position, against a budget of 100.** That is from one engine with no cluster round it, whose times varied twofold with the machine's load. No cluster was run for an hour.
A single late position with no `seq` still takes 4 to 7 ms, so the limit of about 50 a second for a node stands.

## Wrong guesses

- That the reviews of a new fleet came of presumed alerts. Those were the end of my recording, when every device falls silent.
- That the stragglers which were left could not be mended, so that only their reviews could be made cheaper. I built two rules before I printed why each had failed.
- That follow-ups were no use to put off. I counted from second 60, and the change had moved the first minute's reviews into the count.
