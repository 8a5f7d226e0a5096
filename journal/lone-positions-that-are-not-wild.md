# Lone positions that others bear out

Subject: Order and clocks. Status: current.

## The problem

Four journeys on the streets were still wrong after [the search](the-likeliest-way.md). We traced each.

| Seed | What happened |
|---|---|
| 13004191 | A clock went back three intervals, and the second position after that was lost. The third seemed to go on from the front, so the first was too dear to put before it |
| 13017694 | Amid a shuffled batch, number 6 of a later count passed for number 6 of an earlier one with a wild time. The rest of its count were still lone positions, and only longer runs were looked at |
| 15002771 | The search had the right order, but with few positions to measure a stride by, it called one step long and split a run there. The piece of one position was then set aside as wild |
| 15017789 | A wild time was judged in its true place, and the judged run forgot what it had been found to follow. The backlog then seemed to explain that step, went into the hole before it, and took a live position along |

## The tries

These are wrong journeys among 1,545 seeds that some version had got wrong. Each row is one change by itself.

| Try | For | Straight | Streets | Kept |
|---|---|---|---|---|
| None | | 8 | 18 | |
| A run may go before one that came later with the same lag, whatever that costs | 13004191 | 8 | 17 | Yes |
| The same, also if it may be a copy | 13004191 | 8 | 17 | No. It is wider, and gains no more |
| A time is not wild if another run is in step with it by counter and clock | 13017694 | 8 | 17 | No. See below |
| A time is not wild if its place is out of reach | 13017694 | 8 | 17 | No. One bad position may have both wrong, though no journey does |
| A run stays whole if the way keeps its order | 15002771 | 8 | 17 | No. See below |
| Leave a wild time with no `seq` out of the way | 15017789 | 9 | 18 | No. It lost one in 1013382 |
| The same, only if it came live | 15017789 | 8 | 17 | No. It gives up a place that was rightly found |
| What was found to follow the front goes in no hole | 15017789 | 8 | 17 | No. It leaves the wrong cost in place |
| A judged run remembers what it follows | 15017789 | 8 | 17 | Yes |
| The two that were kept, with runs in step and whole runs | | 8 | 14 | |

Those four broke none of those seeds, and none of 300 simulations, 1,000 erratic devices or 1,000 comparisons with and without our lag. Of the 1,978 hardest journeys, 10 are wrong before and after.

Running the 20,000 from 15000001 again showed that whole runs lose a position in 15005532, which the hard seeds lacked. Keeping only held runs whole avoids that.
But [other changes](first-runs-hidden-outages-and-corners.md) had mended 15002771 and 13017694 meanwhile, so the rules for both were dropped. On top of those, the hard seeds leave 2 straight and 6 on the streets.
No fresh seeds were drawn, and each rule mends just its one known seed, so the gain on other journeys is not measured.

## Wrong guesses

We first blamed 15017789 on judging the wild time at all. That was right, and only what was remembered of it was wrong.
