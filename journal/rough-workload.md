# A fleet that misbehaves

Subject: Measurements. Status: current.

**Problem.** Release 0.1.0 scored about 1 wrong visit in 10,000 on `day`, and yet billed one stop in three bays and went deaf to real
trackers. The simulator's devices all counted from 1, kept true time and never parked along a fence, so the score could not see any of it.

## Options

| Option | For | Against |
|---|---|---|
| Add the faults to `day` | One workload | Every earlier speed and accuracy figure stops being comparable |
| A second simulator, with its own truth | Free to model anything | Links, noise, truth and scoring written twice |
| **A workload `rough` on the same world** | `simulate`, `bench` and `check` work unchanged. The files of `all` are byte for byte those of 0.1.0 (compared by checksum) | The scorer must stop assuming that `seq` n is the nth position |

## What was chosen, and why

- **One quirk a device.** Mixing them would be more lifelike, but a wrong visit would no longer name its cause. The score has a line for each quirk. The
  engine's property test mixes them.
- **Depot trucks have no quirk**, and a drift of exactly 3 m or 5 m, so that their figures can be set beside those of the outside trial that found the faults.
- **Bays are scored by errand, not by zone.** To the general scorer a 4 m bay is a graze, where anything goes. A billing team asks something else: was this
  stop billed once, and for how long?
- **Blind time is owed nothing.** The truth knows when a tracker sleeps, freezes or is spoofed, because `Firmware` depends only on the route and the seed.
  An episode may stay open over such a spell, and a visit made within it need not be found. An episode that a false place opens elsewhere is still a phantom,
  and one that it closes is still a split.
- Alerts are matched to the truth by time, so a stepped clock is undone first. The step is 8 to 12 hours, which keeps the two clocks apart in runs shorter than that.

## The check that it finds the faults

The rules of 0.1.0, `bench rough --engine --scale 0.001 --duration 2h --seed 5`, against the outside trial:

| | Outside trial | `rough` |
|---|---|---|
| Bay stops billed once, 3 m and 5 m | 4%, 0% | 16%, 5% |
| Billed hours over true | 2.4, 3.1 | 1.8, 2.4 |
| False lingers parked 10 m outside, 3 m | 82% | 90% |
| False arrivals passing 6 m outside | 4%, 15% | 5%, 19% |

Our bay stops last 10 to 45 minutes, probably less than the trial's, which would leave the drift less time to wander into a neighbour.

Wrong visits were 3,025 per 10,000: 1 of 7,807 with no quirk, and as many as there were visits with a stuck counter, a corrected clock and no counter, an old fix
resent, or spoofing. Counters that skip gave none: their fault is delay, which this score does not see.

## An easier workload, tried and not kept

Under the new rules, about half of the wrong visits that are left are a glitch as a tracker's last position before it sleeps, or its first on waking. The contract
says that both are believed, so one could call them unfair. With no jumps in the 30 s before a sleep and the six positions after it, seeds 5003 and 5004
(`--scale 0.002 --duration 2h`) went from 1.83 and 1.93 wrong per 10,000 to 0.73 and 0.88. The jumps stay: real sleeping trackers have them, a user sees a wrong visit whatever the
contract says, and a workload should not be softened by those who are scored on it.
