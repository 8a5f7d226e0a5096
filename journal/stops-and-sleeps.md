# What a receiver does at a stop, and after a sleep

Subject: Jitter and alerts. Status: current.

Models that tested release 0.5.0 as users found five wrong results that need only an ordinary tracker. All come from rules that were tuned on simulated receivers, which never
hold their place, never fall back on a mast and never wake with a bad fix. Each fix is behind its own provision. `SleeperTest` and `ParkedTest` have them, and fail with the provisions off.

## A trailer that is towed away in its sleep

A zone began round a trailer that had been silent for 2 to 60 minutes, and it woke elsewhere. The sweep was still waiting for a backlog, and the next position judges only the new place ([one step](zone-edits.md#one-step-or-two)), so nothing was raised.

| Option | Outcome |
|---|---|
| End the sweep's wait when the position arrives | Not built. It goes by our clock, so a backlog, a review and a recomputation would each need the rule again |
| **Go by the positions: it stood, over 2 minutes passed, and no number is missing** | One rule in `Judge`. `TowedTrailerTest` shows that reviews and recomputations agree with no change of theirs |

Only pairs for which the old and the new place disagree take the extra step, so a device that wakes where it stood has exactly the alerts that it had.
With no `seq`, nothing shows a backlog to be absent. Most such trackers are the cheap ones on trailers, so they get the alerts too, with `presumed`.

My first version read the bits of missed numbers when the position was believed. `SimulationTest` (seed 2431) then gave a false enter: the backlog came while that position was held, and cleared the bits. They are now read as the position is taken.

Seed 711 later showed that any new epoch passed for a counter that shows nothing. So an outage over a wrap gave a false `presumed` exit, though 32 numbers were missing. A new count now shows what is missing since its own start.
Seed 415 of the same sweep still differs from the model, and the engine is the nearer to the truth: it judges four positions that came in the instant of their wait's end.

## A glitch early in a stop

While a glitch was held, each return to a held place counted as an old fix, so nothing refuted the glitch. The difficulty is the tracker that resends its last place in turn with true ones: there, letting that place in makes each true position look like a glitch.

| The track's own place ends a hold | Wrong per 10,000 in `rough`, seeds 901 and 902 |
|---|---|
| Never, as in 0.5.0 | 2.15, 1.62 |
| At once, unless the receiver has wandered at this stop. The one-line trial patch lets it in always | 3.59, 3.07 |
| At once if it was already repeated, else the second time in a row | 2.69, 1.98. One lost position puts two old fixes in a row, and from then on the place looked held |
| **At once if a repeat of it is itself held, else the second time in a row, or the fourth for a receiver that wanders** | 2.15, 1.62 |

One case stays as it was, and [a second reader](second-reading-of-the-fixes.md#a-third-reading) agreed. A glitch right after a stop's first position is believed, at one position a minute or if it has two at one in 20 s. That track is not yet steady, and a call nearby sends the same positions, as `ParkedTest` shows.
A resent place that was itself still held as a surprise needed [a fix of its own](bugs/held-place-that-is-resent-hides-a-departure.md).

## A bad first fix

The first position after a sleep is now held like any jump from a standstill. It costs about 6% more alerts that wait for a later position in `rough` (90,823 against 85,523 of 263,328), and one of the 112,054 deep visits of the Warsaw buses.
It removed two of the four splits of `rough` seed 903.
At first it also held trips that were typed by hand, which then waited minutes for an alert after each long step. A track with no noise and four decimals or fewer is now exempt.

A tracker that slows down to hourly heartbeats learns an hour as its usual interval, and would wait three hours to presume a theft. One bit of the track says that it once reported often. It then waits 2 minutes. A tracker that was always slow is believed at once.

## Coarse fixes

| Option | Why not |
|---|---|
| Ask for a depth that grows with the error | A receiver that always states 100 m would never enter a small zone |
| Pass over such positions | A phone that goes indoors for hours would get no linger |
| A fixed threshold of accuracy | The same as the first, for any device beyond it |
| **Believe it at the old place, if it is 2.5 times worse than what placed the device, and covers that place** | |

The device's exit margin already says how well it was placed, so this needs no state. A mast's fix counts as covering all that its own exit margin would: a fix that is too poor to end one stay must not begin another.

## A return to fixed coordinates

An old place that can be driven to is held with its repeats, as a leap is, and believed once they last. A run of old fixes looks the same until it ends, so the wait is 2 minutes where no position shows the drive. The contract asks to ignore old fixes "among true ones", and to believe a place that keeps coming.

## Accuracy, before and after

The commands are those of [the manual](../docs/concepts/accuracy.md). The second build is 0.5.0 with only these fixes and [those of speeds](speeds-and-steps-that-mislead.md).

| Wrong per 10,000 | 0.5.0 | With the fixes |
|---|---|---|
| `rough`, seeds 901 to 904 | 2.15, 1.62, 0.87, 0.84 | 2.15, 1.62, 0.52, 0.67 |
| `day` at 5 s, seeds 901 and 902 | 0.24, 0.12 | 0.24, 0.12 |
| `day` at 30 s and at 60 s | 2.32, 8.85 | 2.32, 8.85 |
| `platform`, seed 911, and `port` | 1.39, 0.25 | 1.39, 0.25 |

The brief passes and dock stops found, the flaps, and all the yard figures of `rough` are the same in each run.

## The missed exits from `service-area`

A run of `all` at scale 1 missed 115 exits of 10.9M visits. `bench all --engine --scale 0.05 --duration 220s --seed 933144` shows 8 with no cluster and no kill, and 7 of them are from that zone.
All 7 are parked devices that fall silent just before the redraw, and whose very last position is a glitch of 63 to 469 m. So it is GPS noise. The device then counts as moving, and may hold a backlog, so the edit waits its hour, which the run does not last. Replaying one with a later clock gives the exit, dated to the edit.

Sweeping such a device after 10 s would judge a new zone at the glitch's place, or before the backlog of a vehicle that did drive off. Late beats wrong, so it stays, and `SleeperTest` pins it.

## The 60 false lingers of that run

Smaller runs of `all` have one, which says little. But that one was in the port, so [a script](experiments/FalseLingers.java) drove only the port's trucks at scale 1. It gives exactly 60 of 2,278,757 lingers, with no cluster and no kill.

They are of 40 trucks with 8 to 12 m of noise that state no speed, and most are driving off at 3 to 5 m/s. Their steps are then no longer than a poor receiver's at rest. So the filter widens the exit margin, to between 29 and 88 m, and averages the positions, which trails. The linger falls due just before the exit: 53 come within 10 s of the last moment that the scorer allows, and the latest 35 s after it.

So it is the price of not flapping under GPS noise, at 0.06 wrong visits in 10,000 against a target of 2. Asking that a linger's own position lie within the margin was not built. It would mend those whose average trails, but not those whose margin is too wide, and it would put off the lingers of trucks that stand on an edge.
