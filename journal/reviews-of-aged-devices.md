# Watched devices are reviewed every ten minutes on a busy node

Subject: Visits and recomputing. Status: current.

## The problem

Reviews took 110 ns a position in the main number, which ends at second 150. [ReviewCost](experiments/ReviewCost.java) on 8,000 devices of `day`, from minute 50 to 69, shows **1,600 ns a position**.
At scale 1 that is 43% of each node's reviewing thread, just under the half at which reviews were [shelved](no-review-left-out.md). So a cluster that had run for an hour cost nearly half as much again as the benchmark showed.

The engine [mends](mending-stragglers.md) all but 21 of 1,798 stragglers. Each of those is reviewed, and its device is then watched for 512 positions, which is 43 minutes. Every alert in that time brought another review of all of it.
The earlier figure of 31 reviews for 4,722 stragglers can only be reached by shelving, so it was probably measured that way.

| Full reviews in those 19 minutes, of 4 to 7 ms each | Before | Corrections | Watches paced | Follow-ups too |
|---|---|---|---|---|
| With a new late position | 48 | 7 | 49 | 49 |
| At each of the next few positions, after any review | 109 | 0 | 108 | 40 |
| At an alert of a watched device, or after ten minutes | 448 | 2 | 109 | 115 |
| **All** | **605** | | **266** | **204** |

## The rule

While reviews take over 1% of their thread, after a burst of 5 s, those with no new late position wait.

- A watched device is reviewed ten minutes after its last review. A device with no alerts always waited that long, though its timely run may have a visit that the engine lacks.
- After a review that corrected nothing, the next waits up to a minute for the eight positions that end the doubt.

Nothing is left out, and `GET /v1/settled` ends both waits. The price is that one correction in 45 comes up to ten minutes later. A node with fewer than two reviews a second waits for nothing, as before.

In a new fleet, of 80,000 devices and 150 s, full reviews fall from 587 to 329. Most come of a device's first position being late, which no mending can help.
**Part of that gain is only put off beyond so short a run:** 39 of the 258 are alerts of watched devices, of which a quarter come after ten minutes.

## Each review

| Change | Gain by itself |
|---|---|
| A device's records in the alerts' head are found by a chain, where all marks were read twice. Its exits and corrections come in one pass over the segments | Reading visits from a head and three segments of scale 1 takes 0.28 of the time, in a [Duel](experiments/Duel.java) of [RoundCost](experiments/RoundCost.java) |
| A review's engine makes its mender's twins and its rehearsal only if it needs them | 177 of 699 parts of a review's garbage, by a profile of allocations |

An aged review now spends 35% on its runs, 23% on reading 60 segments of positions, 18% on those of alerts and 9% on putting the track in order. Opening files and reading their trailers is a fifth of all.

## Not built

| Option | Why not |
|---|---|
| Keep a review's engine for the next | A window's start moves with each review, a run is ended by letting its silence pass, and a later row can change how earlier ones are timed. With repeats down to a third, it could save about half of what is left |
| Keep the rows that a review has read | 4 kB for each watched device, for the reading of repeats alone, which is a third of what is left |
| Have the live filter take over the run's state, as after a mending | No watch would be needed. But live alerts would then depend on when a review came, and `replay` could not give them |
| Keep segments open | An erasure must know that no deleted file is held, and a repair replaces files |

**Aged reviews still take about 550 ns a position, against a budget of 100.** The root is the one straggler in 85 that is not mended. Halving those halves all of this.
A single late position with no `seq` still takes 4 to 7 ms, so the limit of about 50 a second for a node stands.

## Wrong guesses

- That the reviews of a new fleet came of presumed alerts. Those were the end of my recording, when every device falls silent.
- That follow-ups were no use to put off. I counted from second 60, and the change had moved the first minute's reviews into the count.
