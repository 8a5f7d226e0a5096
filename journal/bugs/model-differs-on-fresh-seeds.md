# The engine and its model differ on fresh seeds

The developer of the order stage, a model, ran `SimulationTest` on 1,000 seeds from 781,500 on, and on 5,000 from 5,000,000 on. Seven differed. One more did among 2,000 from 8,100,000 on. In all eight the model was right.

| Seed | What happened | The rule now |
|---|---|---|
| 781947, 5002117 | The engine's look for a hole stopped at a run with no fix, so a late backlog began an epoch | It looks past such runs |
| 782413 | The position before the very first came late, and later ones proved it a new count | One that leads up to the first by counter and clock is late |
| 5004841 | The search took a sound backlog apart, and put a position out of turn | Runs whose counters and clocks agree on every step keep their order |
| 782495 | A backlog's first position came while a wild time was held. The search chained the runs afresh, so the engine missed that the gap was filling, and gave it up | The position is looked for in the new runs |
| 5001921 | A shuffled late backlog lengthened the wait for a later gap | What lies in an old hole fills no gap |
| 5001114 | The engine had an `unobserved_s` of 58, and the model 42 | It was not traced. The engine came to agree with the other fixes to its order |
| 8101095 | Five lone repeats in an outage were judged as the present, because one had a wild time | One such time does not make the rest new |

`SimulationTest.aStragglerBeginsNoEpoch` has the first four seeds, each of which differed without its fix. Three tests beside it have the others.

After those fixes, an unfinished run of 5,000 seeds from 8,200,000 on found five more, which have not been traced: 8200647, 8201806, 8202100, 8202756 and 8203747. `SimulationTest.theEngineAgreesWithTheModelOnEverySeed` is expected to fail.

That test now has a row for each, and for 8204165. This much is known of them:

| Seed | Difference |
|---|---|
| 8200647, 8203747 | One exit's estimate of noise is 1 m higher in the engine. Nothing else of that alert differs |
| 8202100 | The engine has an exit much later, across a wrap of the counter |
| 8201806, 8202756 | A late visit differs |
| 8204165 | Three stragglers of one gap come within 3 s. Mending the second changes a visit, so the engine by design leaves the third to a review. The model demands that it be mended at once. The model is too strict there, and no alert is known to be wrong |
