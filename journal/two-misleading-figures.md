# Two figures that looked like held positions

Subject: Measurements. Status: a record of runs.

## Settled, with 7,235 positions held

`AbuseIT` failed once with counters that skip by chance: `/v1/settled` was true while `held_positions` was not 0. We guessed that some devices held runs and did not count as waiting.

That was wrong. We gave the same input to the engine alone, for 2,000 devices under each of eight timings. No settled device held a run. But a late backlog is kept after it has been read,
for up to a day, in case more of it comes. Those positions still counted as yet to be judged.

| Arrivals | Settled devices that counted some, before | After |
|---|---|---|
| One a second | 0 | 0 |
| Up to 5 s apart at random | 15 | 0 |
| Five at a time, every 5 s | 1,781 | 0 |

A backlog now counts only while some of it is unread. To call such a device waiting would have kept `send --wait` for a day.
The price is that `held_positions` no longer bounds the backlogs that have been read. The limit `memory` still counts their heap, but not their spilled rows.

## An alert after a minute, with no gap awaited

The slowest such alert in `bench day --scale 1` took 53 to 60 s, where 0.3.0 had 0.3 s. We guessed that the order stage held a live position for an outage's wait.

That was wrong too, as far as the engine alone shows. In 150 s of all 4 million devices, no run was released over 8 s after it came.
In 900 s of 400,000 devices with their zones, 122 of 2.4 million alerts took over 1 s, or over 4 s behind a gap. Presumed ones apart, all were `late`: a whole past visit that a straggler had shown.
Of those, 13 counted as awaiting no gap, since their `decided_seq` had not waited.

One visit took 60 s from its straggler. That lay beside a lost position, so the gap was never filled, and was read [a minute after the last of it came](../docs/concepts/order.md#late-positions).
We left that wait. The visit is over by then, and to read sooner would log it from half a gap whenever the other straggler is yet to come.

The benchmark now counts a `late` alert among those that awaited a gap. The run on a cluster was not repeated.
