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

## What is left

A gap that is read beside a glitch can still give a `late` visit that the whole track does not, as in seed 809, where both sides agree. It needs a noisy receiver and a slow shuffle.
Seed 5862 fails before and after these changes, because the engine leaves to a review a straggler that the model finds plain enough to mend. The run stops there, so its alerts were not compared.
Each of the two has a test that is expected to fail.
