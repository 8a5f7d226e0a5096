# Telling a replay from a clock that was set back

Subject: Order and clocks. Status: current.

## The problem

With no `seq`, the engine knows a device's past only as spans of time. Positions inside such a span are a replay, or come from a clock that was set back. It decided by pace: five that came live were new, and any others were copies.
So a replay at its own pace billed its visits twice, and a clock that was set back in a file, or in a tracker that uploads batches, lost them. We had called the first [undecidable](bugs/k20-replay-from-midway.md). It is so only for an engine that forgets the places.

## The options

Only the last was built. The figures of the others are arithmetic.

| Option | Cost | Why not, or why |
|---|---|---|
| A sketch in each device, of a byte for each position | 17 kB a day at one position in 5 s, or 69 GB for 4 million devices. A write to another cache line for each ordinary position | Any five positions in a row must be checkable, so it cannot be much thinner. A replay from before its horizon is mistaken as before |
| A checksum for each few minutes | Small | It answers only once a whole stretch has come again, and a device must be heard within five positions. One lost position spoils it |
| Each replica reads its own archive as it applies | Nothing new in the log | It puts disk reads on the thread that all operators share. A damaged segment would stop or split the replicas, and a follower could never do without history |
| The owner reads its archive, and logs the answer | One read and about 30 bytes of log for five positions of a replay. A new clock is heard one round of 50 ms and one commit later | Replicas agree by the log alone. An ordinary position runs none of it |

The question is part of the engine's state, so a new owner finds it there. The answer names the question, so one that comes late or twice does nothing. Operators share the thread that answers equally.
If no answer comes in 15 minutes, pace decides. `replay` has no archive, so `KeptTracks` keeps the rows of devices that are ordered by time, and the same `Comparison` reads them.

## What it gains

These are the wrong trips of `RecallTest -Dseed=130001 -Dseeds=2000`, whose seeds were not used to mend anything. Its truck is never far from its last place, which is the hard case.

| Trips | With no look-up | Now |
|---|---|---|
| A replay from anywhere, singly or in batches | 978 | 0 |
| A replay that also brings positions that were lost | 1,350 | 0 |
| A clock set back, singly or in batches | 352 | 0 |
| Either, in a file | 597 | 0 |

It does little for two clocks that overlap within one outage. Of 20,000 trips in `JourneyTest`, 248 were wrong and 246 are: three were mended, one was spoiled, and two that lost positions now go back to them.

## What we got wrong on the way

| First try | What happened | Now |
|---|---|---|
| Showing that positions are new is enough | 41 of 200 trips were wrong. A batch was filed as a backlog from before the device was first heard, and batches of four were dropped before the next came | A new run that drives on from the front is not put in the past. A short run is kept for as long as it took |
| Look up only what is about to be judged, or has grown to five | The last four positions of a replay fell into the silence that the replay had left, as a late visit | A run that seemed live is looked up before the front leaves it behind |
| What is no copy is new | A gateway replays because something was lost. A few lost positions in a row became a new clock | What comes before a copy, or lies in one small gap of the track, is part of the replay. It corrects the visits |
| That gap may lie between any saved positions | Parts of a shuffled backlog lie between its other parts, and were dropped | Its ends must have come earlier |
| All up to the last copy is a replay | A receiver that repeats its place exactly came back to it by a new clock, and lost the visit before | A copy counts only before the first position that lies elsewhere |
| Whatever lies elsewhere may be the present | The end of a late backlog, whose clock overlapped the live one, reversed the state | Not if it came with others and begins away from the front |
| Leave five positions that drive on from the last place to `Hearing` | It judged 63 of 4,000 replays, of a truck that goes the same way twice | It leaves those with judged times to the look-up |
| One position says nothing about a gap | Five that had been lost over 40 minutes added up to a new clock, in 1 of 2,000 replays | One that lies on the track, where the device's interval shows a loss, is part of the replay |

We also meant to call a row a copy if the archive has it twice. But our own failover makes senders retry, so a new clock's rows are there twice too. Only an arrival before the first held row counts.

## What is left

- Once retention has dropped the track, nothing is left to compare with, and pace decides as before.
- A receiver that repeats every place exactly, at the same times by a new clock, is a replay by definition.
- Rows that another gateway cut to six or five decimals count as copies. For any others within noise of the old track, such as a parked truck's by a new clock, pace decides. If those come in batches, they may not be heard until it moves.
- Two more limits, of 4,096 positions in a run and 25 million in a file, [have since gone](looking-up-each-position.md).
- One look-up is not cut short. In a very long archive it can hold up other operators' look-ups, though nothing else of theirs. This was not measured under load.

## Which positions are looked up

These details of 0.4.0 go with [the manual](../docs/concepts/order.md).

A **run** is a stretch of positions in which counter and clock rise together. A position that goes on from the latest run is judged at once, and one that lies inside
a run is a copy. All others are held, and are put where the fewest counters and clocks must have gone wrong. Positions that arrive at the pace at which they were taken
are live, so whatever arrived before them lies in their past. Where two counts or two clocks overlap, the engine waits half a second for the batch to end, and takes the likeliest way through a moving vehicle's places.

A position that lies inside a run is looked up too, with a `seq` or without, while its device holds positions that show a restart or a step, or sends a backlog after one.
So are five or more old positions with a `seq`, unless the device's last position comes again with them, or its next shows that its clock has run on. They are looked up before its count goes on, or after a minute.
So is one that fits a counter which has been given up, if it is timed just after the device's last but does not come at its turn.
So is one that has the device's next `seq` and comes at its turn, though its time fits an earlier count.
The device's later positions wait behind it for the answer, for 15 minutes at most. An ordinary repeat is not looked up. For these look-ups, `replay` keeps 32 bytes of each row in temporary files.
