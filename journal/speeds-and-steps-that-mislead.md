# Speeds and steps that mislead

Subject: Jitter and alerts. Status: current.

Three wrong results of release 0.5.0 came from taking one step at its word. `UnobservedTest` and `SpeedingTest` have them, and fail with the provisions off.

## Uneven steps counted as unobserved

With no `seq`, any step of 1.5 times the median of the last three was a gap. Pairs of positions made 99.9% of a stay unobserved, and steps of 5 to 20 s a quarter.

| Option | Outcome |
|---|---|
| Count only silences of over a minute | Not built. A steady tracker's real losses would vanish, and the contract counts gaps in usual intervals |
| Compare with the longest of the last four | Not built. It fails for bursts of five, and hides a second loss |
| Three of the last four intervals agree, and are no burst | 2.2% of a stay with steps of 12 to 59 s |
| **And the step is a multiple of them** | Under 2% for every set in the test, and 0 for pairs and bursts |

By those four intervals, a burst of five or more positions a second or more apart looks like a steady tracker that then loses some. The bits of missed numbers reach further back.

| A gap is a pause between bursts if | Outcome |
|---|---|
| The step is under a minute and the beat is fast | Not built. A 1 Hz tracker's real losses would vanish |
| Most of the last 32 beats were missed | Not built. The bits start as missed, so a real loss soon after a start or a sleep would vanish |
| The gap before it was as long | Not built. Single losses are all as long as each other, and a pause of 31 beats fills the bits |
| **It and the gap before it lack four or more, and followed equally many positions** | 0 s of a 35-minute stay with five positions a minute, against 1,960 s. Reviews and recomputations agree |

Each long gap took four bits, so two bursts of 11 fitted. [Counts have since replaced those bits](bugs/pauses-between-long-bursts-are-unobserved.md), for bursts of any size. The price is that a burst which is lost whole counts only if the silence is over a minute.

## A feed that is timed by its polls

A fix every 30 s, polled every 20 s, gives a repeat and then two steps of 1.5 times the speed. Measuring only the first of them from the place's first report passes that case, but with a fix every 25 s three fast steps follow.
So all steps after a repeat share its time: the k-th counts as k/(k+1) of its speed. That is exact at the step before the next repeat. A place that came three times was a stop, since such a feed never has two new places in a row.

The price is in sensitivity: at 30 and 20 s, a bus had to be a third over the limit to be caught, until [its whole way was measured too](bugs/polled-feed-hides-slight-speeding.md). Skipping the slow first step would catch it, but by my arithmetic gives false alerts with a fix every 35 s.
A feed whose fixes come faster than its polls repeats nothing, and can still seem up to a step's worth too fast.

## A stated speed that the track refutes

Knowing AIS's 102.3 knots in the readers would fix one code of many. Instead, the second of two fast positions is held against the step between them. Trips that are written by hand state any speed at one place, so a likely speed is refuted only on an established track.
