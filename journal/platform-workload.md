# The platform workload

Subject: Measurements. Status: current.

`day` has ten times too few devices and no edits, so it cannot show what stops a logistics platform. `platform` has 40M devices, 50M zones, 2,000 single edits a second and 30,000 webhooks.

## Choices

| Question | Choice | Why |
|---|---|---|
| Operators' sizes | Zipf from the first, so the largest has 3.7M devices | In `day` one operator has half. Here that would be 20M |
| Which truck gets a job | Job n goes to truck n × stride, modulo the fleet | The truth needs one truck's jobs, and the inverse stride gives them with no table of 1.8M jobs |
| How long a job lasts | 2 to 58 minutes, and jobs began an hour before the run | So 1,000 end each second from the first second, and 1.8M of the 50M zones are jobs |
| How a job ends | By a delete | The target counts edits that make and end jobs. Zones are also loaded before the start is known, so they cannot be dated |
| Where it is | Round the truck's true place at some moment of the job | A zone that its truck never meets would test nothing |
| Slow devices | A gateway merges one `FleetGateway` for each interval | One list would visit all 40M devices each 5 s |
| Edits | One request each, open loop, at most 2,000 under way | `bench` gathers other edits for 100 ms, which would hide what one costs |

## Slow devices and the limit of wrong visits

The first run, with the engine alone at scale 0.001 for 20 minutes, had 13.4 wrong visits in 10,000 and so no figure. Splits were 67 of the 79. Jobs were not the cause: `day` with `--interval 80s` has 16.3.
The filter is promised to see through a glitch only at one position a minute or more, and a slow device reports less often.

The first answer was to allow a slow device one more episode for each glitch in a visit. That gave 2.03 and 2.06, and was wrong: the user still gets two visits and two bills for one.
It also hid that 20 minutes flatter the figure, since a receiver has no glitch in its first six positions, which here are eight minutes. The truth is now the same for all devices.
A visit is clear only if it holds two positions, and nothing else is excused, not even a position that the link lost.

| Option, by that truth | Wrong in 10,000: 20 minutes; 1 hour (seed 4021) | Crossing to deciding position of an exit in the hour, p50; p90 | Brief passes found |
|---|---|---|---|
| Glitches are looked for up to one position a minute | 14.3; 33.1 | 55 s; 77 s | 99.50% |
| **And up to one in 90 s, on a track that shows noise** | 3.8; 4.3 | 88 s; 157 s | 99.45% |

So an exit waits one position more, as it already did at one a minute. Late beats wrong. A typed trip has no noise and is judged as before, and so is any faster device.
That still missed the target of 2. Three more rules were tried on seed 1, where the above has 3.14 in 185,000 visits. None gains more than the count's own noise, so none was kept.

| Also | Wrong in 10,000 |
|---|---|
| A standing track may have a glitch just after a lost position | 3.03 |
| That, and two steps of 12 m along one line make the position, not the average, the place | 2.97 |
| That, but they begin a new average | 2.87 |

In a dozen of the remaining cases that were read, splits were mostly a glitch at the second position of a stop, where there is no track to return to yet. Phantoms were a glitch while driving,
with a kilometre between positions. Missed visits were trucks that creep 20 m between positions, which the filter takes for drift until it has learned the receiver's noise.

`PlatformTest` checks that the truth fails a run whose new jobs apply to all trucks, and one whose new jobs apply to none.
`simulate platform --out`, `replay` and `check` find the same mistakes as the engine alone.
`simulate all` and `simulate rough` write the same files as before, byte for byte.

## Getting under 2

This time all 60 mistakes of an hour on seed 1 were read, with their positions. Over half were one case: a truck arrives, and its next position is a glitch. The track was still moving, so nothing was held.
The engine was wrong, and neither the workload nor its truth was changed. Each figure is for an hour. At scale 0.002 that is about 50 mistakes, so compare only within a row.

| Change | Scale, seed | Wrong in 10,000 | Kept |
|---|---|---|---|
| Hold any unforeseen step of up to 400 m | 0.001, 1 | 4.40 to 2.20 | Yes |
| Up to 520 m | 0.002, 2 | 1.80 to 1.50 | Yes. The simulator's glitches reach 500 m, so this number is fitted to it |
| A slow track's corners count towards its being a real receiver's | 0.001, 1 | About 2.4 to 1.83, with the next | Yes |
| One sample of noise is enough for a steady slow track | 0.002, 2 | No gain by itself; it mends two mistakes of seed 1 | Yes |
| A standing track may have a glitch just after a lost position | 0.002, 3 | 1.94 to 1.71 | Yes |
| It is a glitch if the next position is back within 30% of the step, and 45 m | 0.002, 3 | 1.94 to 1.86 | Yes |
| Do not hold steps along the line of the last, or at a reported 5 m/s | 0.001, 1 | 2.20 to 2.42, and enters 14 s sooner at p90 | Only the speed |
| Two steps of 12 m one way begin a new average | `day` at 80 s: 0.03, 5 | 2.15 to 1.95, but 82 flaps for 55 | No: a user gets more false visits in all |
| The position is the place if the average is 8 m away | The same | 2.15 to 2.07, but 115 flaps | No |

The third row was a surprise. A truck that drives a kilometre between positions turns in every step, so after 20 positions it had shown no noise, and was judged like a typed trip.

| Seeds | Before | After |
|---|---|---|
| 4021, 901, 902, whose mistakes were read on the way | 4.33, 4.68, 4.46 | 1.95, 1.97, 1.83 |
| 911, 912, 913, run only at the end | Not run | 1.39, 1.62, 1.47 |

**The cost.** From the true crossing, an enter takes 119 s at p90 in place of 80, and an exit 122 s at p50 in place of 90. Brief passes found fall from 99.5% to 99.3%.
Holding such steps at one position a minute too took that rate from 9.1 to 4.3. But `YardTest` then lost too many short calls at dead ends, so the rule begins at 67 s. Such calls at 80 s are lost likewise, at a rate that was not measured.

**The margin is thin, and some seeds will pass 2.** About 1 in 10,000 is a glitch into a zone while driving, with a kilometre to either neighbour, which I see no way to tell from a turn. About 0.3 are creeping trucks.
About 0.1 are visits whose every position the link lost, which no system could report, and which still count.

## On a local cluster

Each run had three cold nodes and the generator on four cores of a machine whose load average was 100 to 160, and killed one node.

| Scale | What happened |
|---|---|
| 0.0003: 600 positions/s, 520 webhooks | Promises 1 to 4 held. All 13,465 alerts reached their webhooks, and none of 1,921 clear visits was wrong. p99 was 170 to 310 ms outside the kill, and 2.0 s in it. The 27 edits had a p99 of 1.4 s |
| 0.002: 4,000 positions/s, 1,342 webhooks | It fell over a minute behind at once, caught up after 130 s, and ended at a p99 of 660 ms. Promises 1, 3 and 4 held, with 0.65 wrong visits in 10,000. The check of promise 2 failed, as below |
| The same, with another seed | It was still far behind after 130 s. It was then put at idle priority, and gave up waiting for its last 201 devices |

The webhooks of the first larger run seemed to have got 13,712 alerts that the log lacked, and all ten examples were exits. The first guess was alerts that were presumed after the feed's reader had finished.
That can happen, so the log's end is now read once more, and deliveries are matched by id and not by count. But the checker also dropped `noise_m` when it read JSON, so no exit that had it equalled its binary form. The small run came after both fixes.

Why the larger runs start so slowly is not known. Their devices' first positions raise most of their 118,000 alerts, each a request of its own, and the compiler was the busiest thread of the node that was looked at.
Run `day` at scale 0.02 beside it, which has as many devices and no webhooks, to tell. If it is the webhooks, then a burst of deliveries can starve saving.

A later run at scale 0.002 with a kill, on a quieter machine, kept promises 1 to 4: promise 2 in 203,604 cases, the webhooks' among them. So the failure had been the checker's.
Its start was as slow, with 40 s until it had caught up, and that broke promise 5. Afterwards p99 was 140 to 520 ms, but for 1.8 s as the killed node came back.

## Quotas

The largest operator has 3.7M devices, about 1.1 GB of zones, and 184 edits a second. On a real cluster a job zone and its deletion count 238 bytes, so it adds 1.9 GB a day, and passed the default `zone_bytes` of 4 GiB on its second day.

| Option | Outcome |
|---|---|
| A default that grows with the operator's devices | An operator can make devices up, so it is no better a guard than its ceiling |
| Not counting what is deleted | One key could fill every disk |
| 16 GiB | Chosen. It holds eight days, and the catalog itself holds only about five of the whole workload |

The price is that any operator may now put 16 GiB on every node. With no retention nothing is dropped, and no default could suit this workload.

## What remains

- The larger runs, in slices, are in [the platform on twelve machines](platform-on-twelve-machines.md).
- A run ends up to five minutes after its last position, since a slow device's last step may be held for three intervals.
- Webhooks are not timed.
- All of a run's edits are written out before it starts, which is about 300 bytes each. `--search` and `--overload` are refused, since their timetables are days long.
- With `--engine`, edits are dated and known beforehand, so that mode checks alerts but says nothing of what a live edit costs. `experiments/JobEditCost.java` does.
- No job has `effective_until`.
