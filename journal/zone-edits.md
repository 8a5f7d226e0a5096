# What a zone edit does to a device

Subject: Jitter and alerts. Status: current.

## The problem

An edit changes answers without any position. Earlier trials collected what goes wrong elsewhere: a deleted fence leaves visits open for
ever (Tile38 issue 635), and a zone drawn round a parked vehicle reports an arrival hours later (Traccar issue 5218). We also promise that
a backlog meets the shapes of its own time, and that an edit's alert has one id however it came about.

## Elsewhere

From the earlier trials' survey:

| System | On an edit |
|---|---|
| Tile38 | Tests the old and the new point against the current shape, so a redraw loses the exit or the enter |
| Uber's geofence service | Builds a new index aside and swaps it in. Instances poll, and so are only roughly in step |
| Flink broadcast state | Tasks may see updates in different orders. The broadcast side can sweep all keys but cannot set timers |
| Geotab | Leaves the past unchanged unless asked to reprocess |

A replay that can meet another revision gives other ids. So here the catalog version enters each shard's own log, like a position.

## A view is three numbers

A device remembers the view that its last position was judged by: the catalog version, the version up to which undated revisions count,
and a time for dated ones. Each only rises, so no pair can go back, and a pair that is outside needs no state. Edit times rise with the
version, so "timed before the edit" is just a lower second number. An edit then needs no fan-out: a position compares two or three words
with its operator's, and asks the index only if they differ.

## One step or two

| Option | A moving truck, and a zone drawn over the spot that it has just left | A zone moved along with its truck |
|---|---|---|
| Two steps: reclassify the old place under the new shape, then move | A phantom enter and exit | A false exit and enter |
| **One step: judge the new place by the new shape, then ask whether the old place gives the same answer** | Nothing | Nothing |

Two steps was the first design, because it makes the sweep and the position trivially agree. Walking these two cases through it ruled it
out before it was built. With one step they agree only if the alert names the first revision from which the old place has stayed on the new
side, not the latest. Otherwise a rename after a redraw changes the id. A delete is the exception to one step: it always ends the episode.

## The sweep must not move the view

The obvious sweep sets a silent device's view to now. That is wrong, and invisibly so. A truck that is silent because it is in a tunnel
would have its whole backlog judged by the new shapes of every zone of its operator, with no `presumed` alert to say that anything was
assumed. So the sweep leaves the view alone and pins only the pairs that it raises an alert for. A device with pins takes the slow path,
which looks at all its pairs, until its own positions have caught up.

The same mistake was made once more, and the fault test found it: 1 alert in 14,825 differed from a calm run. A position held as a possible
glitch was believed when its device went quiet. That raised no alert, but it changed the track, and in the other run a failover had stopped
that clock. Now the presumption is rehearsed on a copy, and kept only if it raises an alert. The rule that came out of both: **whatever
depends on our clock must either show in the log or leave no trace.**

## Finding silent devices

A timer per device per edit is 2M timers for one redraw. An index from cells to devices costs a write on every move. We scan instead: ten
seconds after an edit, one pass reads the rows in order over two seconds, in slices counted per tick. Edits that fall due during a pass share
the next, so 1,000 edits a second cost one pass at a time. Looking up every long-silent device in each of those passes cost 180 ms a second
for a shard of 333,000 of them, so under a stream of edits they are looked at every 30 s, for 10 ms a second. A device that must be awaited gets a single one-hour timer.

A case that the contract's wording hides: a parked device's last position may be taken just before the edit and arrive just after it. It
has "reported", but was not reclassified. It is swept after ten seconds of silence too.

## A sweep lost to overload

In `all` at scale 1, about 30,000 of 2.08M redrawn devices had no alert by the end of the run; at scale 0.004 none was missing. The sweep skipped a device
whose silence might be a backlog that we were refusing, and never came back to it. That test works out when a position arrived from the
operator's clock, which stands still during an overload, so after 30 s of standstill every silent device passed it. Such a device is now swept
once the refusals have ended. `EditTest` reproduces the loss. The run at scale 1 has not been repeated, so that this was its whole cause is an inference.

## The tail of a redraw

On an idle cluster, reporting devices took 13.1 s at p99 and 24 s at most (`bench redraw --scale 0.02 --seed 5101`). I guessed lost positions. Printing
each slow alert beside its device's timetable showed that those are only a part:

| Devices over 10 s | Share | Cause | Outcome |
|---|---|---|---|
| The next position is lost or late | 0.3% | The one after comes up to 10 s after the edit, and waits 3 s for the gap | Stays: the missing position may be from before the edit, and would be the alert's `seq` |
| A position from before the edit is held as a possible glitch | 1.2% | Only the oldest suspect was tried against edits, and it meets the old shape. The filter takes up to four more positions | `EarlyEdits` |

With a warm-up of 15 s the second row vanished, since no track was established yet. A shorter benchmark would have hidden it.

The alert could be at the last believed position, which needs no new state. But the contract names the last position before the edit, and so does
the sweep, which believes suspects. So it is at the last suspect, and the pair ignores earlier ones from then on. Without that, a second edit or an
averaged place could log an alert with a lower `seq` after it.

The sweep had a tail of its own: an order whose operator's clock had stood still for a moment was put off by another whole 10 s. It now waits only for what is left.

## The cost of a redrawn device

A redraw voided the device's clearance, and every level of the index was searched again. The plan was a clearance for each level, which needs more words in every row. None are needed: if the old clearance covers the step,
no unrevised zone can change, so only the edited cells are searched and the new clearance is the old one cut down. Suspects and the sweep only ever act on revised zones, so they always take that path.

[RedrawCost](experiments/RedrawCost.java) at scale 0.1, the round with the edit, three JVMs at once on four cores of a virtual machine. Calm rounds varied from 140 to 300 ms, so the ratio to them is the better guide.

| | Seed 8: ms, and times a calm round | Seed 9 | First pass, with cold code |
|---|---|---|---|
| 0.1.0 | 701 to 883; 5.2 to 6.3 | 1,168 to 1,277; 4.7 to 5.4 | 1,325 and 1,627 ms |
| Now | 621 to 777; 3.4 to 3.7 | 577 to 931; 3.2 to 4.0 | 1,217 and 1,930 ms |
| Now, reading ahead in groups of 128 instead of 512 | | 826 to 1,027; 3.1 to 3.6 | 1,466 ms |

So a warm redraw costs about 40% less above a calm round, and a cold one no less. What is left is flat: cache misses on revision rows and episodes, and reading ahead cells that a standing device does not need.
I suspected that 512 steps overflow the TLB, since searches still miss after reading ahead. Smaller groups showed no gain.

Silent devices in a storm are not settled. In `bench all --scale 0.1 --seed 81`, with nodes and load on the same four cores, the slowest silent device took 46 s and the slowest reporting one 38 s, in a storm of 40 s.
That run was saturated, so it cannot tell waiting for the storm from waiting for the processor.

The engine alone, on the comparisons' files and the same machine, one run each: `day` 2.11M positions a CPU-second (0.1.0: 2.35M; S2: 241,000), and `port` 180,000 (270,000; S2: 29,500). That is 8.8 and 6.1 times S2.
In the profile of `port` the index is 61%, spread thinly over cache misses, and reviewing tentative transitions, which is new, 11%.

## How an edit is dated

These details of 0.4.0 go with [the manual](../docs/concepts/zones.md).

Edits are dated by the cluster's clock: a node that is over 2 s out uses the clocks of the catalog's replicas. If it has only ever heard two clocks of three, and they are over 2 s apart, it answers edits with 503 until the third answers.
An edit is never dated before the previous one, unless that one is over a minute ahead of the cluster's clock.
