# The engine and its model differ on fresh seeds

The developer of the order stage, a model, ran `SimulationTest` on 1,000 seeds from 781,500 on, and on 5,000 from 5,000,000 on. Seven differed. Four are fixed, and none of the 2,000 seeds from 6,000,000 on differed after that.

| Seed | What happened | The rule now |
|---|---|---|
| 781947, 5002117 | The engine's look for a hole stopped at a run with no fix, so a late backlog began an epoch | It looks past such runs |
| 782413 | The position before the very first came late, and later ones proved it a new count | One that leads up to the first by counter and clock is late |
| 5004841 | The search took a sound backlog apart, and put a position out of turn | Runs whose counters and clocks agree on every step keep their order |
| 782495 | The engine has a linger at 297, and the model at 341 | Open |
| 5001921 | The engine has an enter at 813, and the model at 814, beside a straggler | Open |
| 5001114 | The engine has an `unobserved_s` of 58, and the model 42 | Open |

The open ones have not been traced, so it is not known which side is wrong.

`SimulationTest.aStragglerBeginsNoEpoch` has the four seeds, each of which differed without its fix. `SimulationTest.theEngineAgreesWithTheModelOnEverySeed` is expected to fail.
