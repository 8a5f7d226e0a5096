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

After those fixes, an unfinished run of 5,000 seeds from 8,200,000 on found six more. Each has a test in `SimulationTest`.

| Seed | What happened | Who was right |
|---|---|---|
| 8202100 | A silence was rehearsed on a copy that lacked the device's late visits. The copy raised an enter that the device then did not, so a suspect was believed with no alert, and an exit came 276 s late | The model. The copy now has them |
| 8201806, 8202756 | A late backlog did not count as whole, because its device set off just at a wrap. It was read a minute later, when the device had entered the zone again | The model. A wrap on the beat now closes the step |
| 8204165 | Mending the second of three stragglers changes a visit, so the third is left to a review | The engine. The model now knows that |
| 8200647 | A position came in the very tick in which the model gave up its gap, and the engine still judged it in its place | The engine. One exit's noise differs by 1 m, which the test allows |
| 8203747 | The engine mends from an earlier gap, before a presumption that would not have been made in time | The same |
