# Filter each device's track, then keep a margin for each pair

Subject: Jitter and alerts. Status: current.

[Near an edge](yards.md) has what was changed later, the noise estimator among it.

## Problem

GPS error drifts over a minute or two and now and then jumps by 30 to 500 m. Judged as they come, positions give 595 wrong
visits per 10,000 clear ones; the target is 2. Earlier trials had shown that the textbook cures fail: a 25 m margin with two
confirming positions miscounts 15 to 27% of long stops and misses 43% of fast passes. They suggested a filter for each device and
a margin for each pair, but covered only standing vehicles at one reporting rate.

The rule must also leave made-up trips alone. Someone who types four positions a kilometre apart expects alerts at once.

## Rules built

All on `simulate day --scale 0.005 --seed 9002`, which no rule was tuned on: 32,683 clear visits. The simulator's noise and scoring were
written apart from the filter.

| Rule | Wrong per 10,000 | Flaps on edges | Brief passes found | Docks found | Crossing to exit, p50 |
|---|---|---|---|---|---|
| Inside or not (`--strict`) | 595 | 20,569 | 99.85% | 99.8% | 2.5 s |
| Margin of 15 m (`experiments/margin-only`) | 380 | 1,065 | 99.87% | 99.8% | 3.9 s |
| Margin of 25 m | 333 | 810 | 99.87% | 99.8% | 4.7 s |
| Greedy filter: drop a position if the track swerves much less without it (commit f867c42) | 44 | 4 | 99.57% | 97.6% | 11.2 s |
| Likeliest story of five positions (commit 4de66ce) | 0.9 | 6 | 99.86% | 99.9% | 16.1 s |
| The same, believing a manoeuvre that the reported speed confirms | 0.9 | 6 | 99.86% | 99.9% | 8.7 s |

Margins alone cannot get there, because a jump is larger than any usable margin. What the filter costs is time: about 28% of alerts
wait for a later position, for 20 s at most at one position in 5 s.

## What went wrong on the way

**Glitches while turning.** The contract speaks of a track that is "standing or moving steadily", and the first plan was to
take that narrowly. But a vehicle is unsteady just when it arrives at a zone, and 0.3% of positions begin a jump, so about 1% of visits
would have been split. Once four positions have shown a receiver's noise, any track that a vehicle could drive counts as steady. Made-up
positions have no such noise, and keep the narrow rule.

**Greedy dropping.** Asking only "is the first position a glitch?" dropped true positions that stood just before one, and then
believed the glitch. Comparing every story of the window, including those where the glitch starts later, and dropping the whole run at once,
took splits from 9 to 0 and phantoms from 23 to 7 on the tuning seed.

**Learning motion as noise.** The margin widens with the noise, and the noise was learned from the distance to the standing average.
A creeping queue has a large distance, which widened the leash, which made the distance larger: margins of 60 m on a 3 m receiver, and 136
missed exits. In a canyon it ran away until a truck at 14 m/s counted as parked. The cure was to learn only from the part of a step that is across
the direction of travel. Braking and creeping have none, and noise has as much across as along.

**The simulator was too kind in one way.** At 2 wrong per 10,000 in simulation, the filter dropped 16,198 of Warsaw's 647,149 real positions and lost
1.05% of deep stop visits. Real buses report mistimed positions: the right place on the route, some seconds off. They look like impossible
acceleration, but dropping them prevents nothing, since the bus did pass there. A glitch must now leave the way between its neighbours. Drops fell to
about 1,200 and lost visits to 0.5%.

**Tuning on `day` alone.** `port` then scored 8 wrong per 10,000, from a few slow trucks whose first departure was learned as noise. One such truck is
in hundreds of zones, so it makes dozens of mistakes. Steps that repeat the last one no longer teach anything. That left 2.1, on
675,000 visits: a truck at 4 m/s with 10 m of noise counted as standing, and trailed its average by 60 m. Noise takes many steps to wander that far, so a young
average now has a shorter leash, and a receiver that owns up to 8 m or more is taken nearly at its word. That gave 0.7.

**Docks.** Averaging hides a dock that is smaller than the error: the average may never fall inside, where raw positions would have by luck.
40% of canyon docks were missed. So a device that has stood for 2.5 minutes enters the nearest small zone within 1.5 sigmas. This is the one case
where a device enters a zone without a position inside it.

## The constants

They come from a coordinate search, by steps of 1.3, over `day` and `port` on seeds 100 to 507, the situations of `JitterTest`, and the number of Warsaw
positions dropped. The margin moved most: from 3.5 sigmas to 2.7, missed exits fell by two thirds and flaps rose by a third. It is 2.9. The
contract's 15 m stays as the least margin.

## Short moves were learned as noise

While trying to mend the weak case below, I wrote 180 noise-free trips to check that a change would not harm them: park 5 to 50 m inside, then 25 m outside, at one position in 5 to
300 s. The filter as it stood got 82 of them wrong, most at 30 s and slower. One step of 55 m a minute could be noise, and was learned as such. That widened the margin past 25 m, and the identical
positions that followed taught nothing, so it stayed wide. The simulator never showed it, because all its receivers are noisy and report every 5 s.

| Change | Exact trips wrong, of 180 | Trips with 0 to 3 m of noise and up to six such moves, of 900 |
|---|---|---|
| None | 82 | 222 |
| A step from an exact standstill teaches nothing, and an exact repeat undoes a young estimate | 0 | 139 |
| Also, a long step counts in full only after another long one | 0 | 86 |

Of the 86, 80 have 3 m of noise that is new at each position, and stay outside for only 8 positions. The filter takes such noise for drift, and its margin comes near 25 m.

## What is still weak

A receiver in a canyon that reports no accuracy, once a minute or less, is taken for a good one until it has stood for some positions. Runs wrong, of 400, with 20 m of drift:

| Change | Edge, 60 s | Dock, 60 s | Edge, 1 h | Dock, 1 h | Good receiver's exit missed, 1 h |
|---|---|---|---|---|---|
| None | 98 | 71 | 96 | 113 | 1 |
| Average from the second sample on, and count large samples | 78 | 64 | 94 | 34 | 1 |
| Also a higher ceiling, and a wider margin while samples are few | 56 | 62 | 76 | 32 | 2 |
| Learn from the whole step, and from the step of arrival | 14 | 22 | 47 | 34 | 67 |

The last row is the trade: its first steps are the same as those of a good receiver that moves 30 m, and the contract wants that exit at once. I kept the second row and the higher ceiling. A receiver that reports its accuracy does not have the problem.

## Thresholds of the filter

These details of 0.4.0 go with [the manual](../docs/concepts/alerts.md).

| Kind | How it is known |
|---|---|
| No fix | It lies at 0,0, one coordinate drops to exactly 0 from afar, its accuracy is worse than 500 m, or `valid` is false |
| A lost fix | It repeats the last place, but its accuracy has turned poor, its speed says that it is moving, or the step before was too fast to end in a stop |
| An old fix | It repeats one of the last eight places, or the last place where the device stood. It is still used if it lies on the track, if the next position goes on from it, or if it has four decimals or fewer |

At one position every 12 to 40 s, most turns and stops are therefore held until the next position. At intervals up to 90 s, so is a start from a stop, or a step that is 10 m/s faster than the last.
At intervals of 67 to 90 s, any unforeseen step of up to 520 m is held too, unless the receiver reports 5 m/s or more, since the vehicle may have stood throughout.
At intervals over 20 s, these holds do not apply to places with five decimals or fewer.

A standing device is judged by the average of its positions, so its error shrinks as it stands. The average starts again after a step that is too long for noise, or when the device rolls on in a straight line.
A moving device is judged by its latest position. So is one whose average may lag behind it, as in a queue or at the first step of a stop.
