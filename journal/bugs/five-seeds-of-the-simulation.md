# Five seeds of the simulation, and what each showed

`SimulationTest` differed from its model on seeds 415, 2791, 3027 and 3179, and 4922 turned up while those were traced. Each is now a case of that test.
The way to trace one is to play only the differing device, print its ledger after every second, and play it again with every position in time.

| Seed | What happened | Cause | Fix |
|---|---|---|---|
| 2791 | Five retries came during an outage, and were judged as the present. They gave five false alerts and two epochs | `Hearing` knows retries by their counter and clock going back together. These lay on both sides of a wrap, where the counter seems to go forward | A step back across a wrap is a step back |
| 3179 | A gap was given up 12 s early, so a stay had 45 s unobserved and not 25 | One late position lay among the held runs of a slow shuffle. To make room for it, the search put sound runs in the order 54, 41, 45, 48, and gaps were then noted between the wrong neighbours | A run that keeps step with both sides of a hole is late before any search |
| 415 | A gap of 10 s got an outage's wait | A wild time had been judged, since only positions with no fix followed it. `LiveOrder` took the next sound one for a clock that was set back, before `WildTimes` was asked | A wild time at the front is forgotten first |
| 4922 | A glitch gave a `late` enter and exit that the whole track does not give | A mended straggler's gap was read for late visits, because of an enter to another zone that had long been logged. Such a reading presumes what is still tentative at its end | Only an enter that the log lacks has the gap read |
| 3027 | The model gave such a false visit, and the engine none | The model read every gap, from a state that earlier mendings had made out of date | The model passes over a mended gap where the engine does |

## Wrong guesses

- That 415 was the model's fault, since the engine's alerts were those of the track in time. Giving the model an outage there broke seed 5647, where the engine forgot the wild time a few seconds later and waited no longer.
- That the model should read a later gap from the mended state. The engine does not, and seed 321 then differed.
- That every straggler in step could be taken at once. A lone one then has its late alerts before its device shows a wait, which `EarlierTripTest` forbids. The rule holds only while other runs are held.
- That the engine could also pass over a mended gap while later positions wait. It does so only if no other late positions are kept, and in seed 3226 that reading gave the only alerts of a real stay.

## Seed 809: a late visit with both ends guessed

It was put down to a glitch and a shuffle, and neither had a part in it. The truck stood by the small zone z6 from `seq` 60 to 108, and 55 to 88 came late.
At the end of the gap, 89, the stop was still undecided. The reading presumed its enter, as for a device that has gone quiet. The truck's place was outside the shape, so [the rule for margins](rules-late-visit-ends-in-margin.md) ended the visit at once.
The device itself then entered at 91. In time there is one visit, from 60 to 108.

Each of the two guesses is sound beside an end that positions show. Together they make a visit of any undecided stop. In seed 610 the stop went on and was given to the next bay, and in 729 it came to nothing.

**The rule** (`LATE_VISITS_HAVE_A_SHOWN_END`): a visit whose enter is only presumed is not ended for being in a margin. Such a stop is the device's own to decide, as it already was if its place lay inside the shape. The model has the same rule.

[LateCensus](../experiments/LateCensus.java) plays each seed as it arrives and in time. It calls a late visit false if no visit of that pair in time overlaps it. The rule was chosen on the first range, and the second was run afterwards.

| | Seeds 600 to 999, before | After | Seeds 1,000 to 1,299, before | After |
|---|---|---|---|---|
| Seeds that fail the comparison with the whole track | 40 | 14 | 37 | 17 |
| False late visits | 31 | 0 | 19 | 0 |
| Real ones, where the pair has more visits than in time | 18 | 15 | 24 | 21 |
| Other real ones | 906 | 904 | 668 | 666 |

So it was not rare in this yard, which crowds small zones round one dock: 3% of late visits were false, all with the jitter filter. No late visit is new.

**The cost:** 4 of 1,574 real late visits lose their alerts (seeds 617, 889, 1023 and 1124). In the two that were traced, the track in time decided the enter only after the gap, at `seq` 900 and 291 where the gaps ended at 888 and 288.
Reviews restore them. [ReviewCensus](../experiments/ReviewCensus.java) played each filtered device of those seeds with sound times, and no visit of the track in time was missing.

## What is left

Nothing is. Seed 757, in which a real stay was logged as two, has [an entry of its own](../late-visits-that-end-in-a-margin.md).

In seed 5862 the engine left to a review a straggler that the model finds plain enough to mend. A gap 32 s earlier had begun a retrace, and an exit had been presumed since, in a silence of 3 s. The new gap went on with that retrace, whose steps no longer led to the device's state.
Now a presumed alert ends the retrace (`PRESUMING_ENDS_A_RETRACE`), so the next gap begins its own.
