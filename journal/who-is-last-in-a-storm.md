# Who is last in a storm, and which waits may end sooner

Subject: Waits and overload. Status: current.

## Problem

In `all` at full size, the storm's last alert came a minute after its drain, and the redraw reached the last silent device after 26 to 74 s.
We took it that those devices waited behind others' backlog. Nobody had looked at which they were.

## The storm's devices

[LastInAStorm](experiments/LastInAStorm.java) plays `all` to one engine, and lets the storm drain in 40 s. These are the 14,602 devices with an alert in the storm, at scale 0.05 and seed 1.

| The backlog | Devices | Last alert after the drain | Over 20 s after it, on 0.6.0 | Now |
|---|---|---|---|---|
| Came whole | 2,303 | None | 0 | 0 |
| Lost rows only within uploads | 10,537 | 3 s on 0.6.0, and now 60 | 0 | 91 |
| Lost a row between two uploads | 1,473 | 60 s | 41 | 542 |
| Lost its first or last row, or the one beside it | 289 | 60 s | 39 | 51 |

So no device whose whole backlog came ever waited in the engine. `bench` now reports those apart, as `storm_whole_last_alert_ms`. On real nodes it was the time of the drain, to 0.1 s in three runs and 2.4 s in a fourth.

[The narrower rule for a loss](bugs/retried-part-of-a-backlog-is-late.md) makes 4.7% of the devices wait a minute, where 0.5% did. The most positions held at once rose by under 1%, since the peak comes before the drain.
I did not trace the 91. By the rule, what is left of a backlog after a loss near its end can be too short to count as nearly whole.

No wait for a backlog was shortened. These lost on paper:

| Option | Against |
|---|---|
| A loss between two long uploads waits 3 s | A gateway that cuts a backlog anywhere can have a part of one row, and retry it. That input is the same until the retry comes |
| Log how far each sender's queue has been read, and count the minute by that | In a storm the mark leaps to the present at the drain, and would end every wait at once. A tracker that a blocked gateway had kept waiting would lose its backlog. [The same idea lost before](cluster-wide-waits.md#second-know-the-senders) |
| The same mark, for an edit's ten seconds | It passes the edit only once the backlog of those seconds is in, which in a storm is the drain. [That bug](bugs/k18-edit-waits-for-storm.md) stays open |
| A shard that has drained ignores word of backlog for the others | The slowest shard still decides the last alert |

## The redraw's silent devices

None of them waited for backlog. The 67,000 of scale 1, with the zones round them, show as much through one engine.

| Who is last | Before | Now |
|---|---|---|
| One whose last position was a jump, and so passed for moving | An hour, for 100 to 160 a run. The benchmark counted them as wrong visits | [15 s after that position](bugs/last-position-that-jumped-hides-an-edit.md) |
| One whose last position is held, and would raise an alert | 50 to 60 s and our delay, for up to 5 a run. This fits the 70 s that real runs of those seeds took | 15 s after that position |
| One whose last position was 12 s or more on its way, and came just before the sweep | 10 s after it came, for up to 3 a run. With the sweep at 16 s, that fits the 26 s | No change |
| One whose receiver drifts so far that it passes for moving | An hour, for 5 to 30 a run. One or two more take 20 to 30 s, which I did not trace | No change |
| All the others | 10 s, the time that the clock of waits stands, and up to 2 s for the pass | The clock stands less |

The third row keeps the slowest silent device over 20 s. That position may begin a backlog that comes at its own pace, so its ten seconds stay. `redraw_silent_p99_ms` leaves those devices out.

## What holds the clock

[A patch](experiments/clock-of-waits-each-second.patch) logs how far each shard's clock ran in each second, and why. The runs were of `all` at scale 0.1 with a kill, seed 8102, on three nodes that shared four cores with the load. Each build ran once, but for the third.

| Cause | It stood for | Outcome |
|---|---|---|
| The kill | 3 to 4 s, on every shard. A gateway that waits for credit for its backlog counts as unheard, and so as stuck | Stays. The shards that fail over stand as long in any case |
| Backlog that passed for late live rows, once a gateway's first shard had caught up | For as long as that backlog still took, as a delay of 15 s | [Mended](bugs/end-of-a-storm-stops-all-waits.md) |
| A gateway's live rows that queued behind its backlog | 3 s on every shard | The same |
| The largest operator's meter, when held positions were released | 2 to 3 s, with the meter scaled to the load | Held positions that have room no longer cost any work |

| Build | Drain | Silent, p99; slowest | Reporting, p99 | Slowest live alert |
|---|---|---|---|---|
| Before | 24.8 s | 16 s; 25.3 s | 9.2 s | 8.4 s |
| With a verdict for each shard | 18.9 s | 23.8 s; 26.0 s | 9.2 s | 7.3 s |
| With the owner's rule in its first form, and the other work on backlogs and late shards | 22.8 s; 27.9 s | 22.5 s, 21.6 s; 22.5 s, 23.0 s | 10.0 s; 9.9 s | 4.6 s; 4.4 s |

The owner's rule in its last form has unit tests, but no valid run. The second and third rows miss the target of 20 s.

In the first run the sweep had passed before the storm began to end. In the others that end fell into the sweep's ten seconds, so a faster drain made the redraw later. At full size on six nodes the drain took 34 s, and the p99 of the silent was 17 s before any of this.

## Operators that are refused all positions

[Their waits still run out](bugs/refusal-at-a-limit-raises-false-silent.md) while their backlog is refused. I built neither of these.

| Option | Against |
|---|---|
| Let those waits stand | Only their end frees the memory, so the same alerts are lost 15 minutes later |
| Take backlog beyond the limit | A third of backlogs come newest first, and only add to what is held. It needs a second limit, at which the same choice returns. And a sender whose live batch is refused never gets to its backlog |

What would mend it is held positions that take no heap at all. Only [the refusal for a dead sink](bugs/waits-run-out-behind-a-dead-sink.md) could stand as it is.

In a run at three times the load, such waits did not run for 275 s. By reading, the gateways that were stuck behind the refusal were late, and a late gateway stops the waits of all that it carries.
