# The gate of sound trips

Subject: Tests. Status: current.

## The problem

The fixes of 0.6.0 mended 119 of 30,000 trips of sound trackers and broke 126. No test noticed, since the engine's simulations share its assumptions.

## The choice

`trips/` knows only the manual, and judges through `replay`. It began as one script by a model that studied 0.6.0, and was split by subject. On 0.6.0 it fails 176 of seeds 1 to 5,000, in four minutes of CPU.

| Option | Why it lost or won |
|---|---|
| Fail on any wrong trip | It cannot pass yet |
| One count of wrong trips | That is how 0.6.0 passed for no worse than 0.5.0: 652 against 645 |
| A list of the seeds that may fail | It is the strictest, but a rule that mends a hundred trips and breaks one with no `seq` would need that list edited, which teaches everyone to edit it. `--beside` gives that list to whoever makes a change |
| New seeds at each run | A count would then fail by chance |
| **A count for each check and each kind of tracker** | Chosen. A kind that has reached 0 stays there |

## What it does not see

It has no zone edits, glitches, accuracies or standing waits, and seldom over 256 held positions. It ends with a day of silence, so it cannot see a correction that is only slow.
