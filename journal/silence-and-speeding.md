# Silence, speeding and the nearest devices

Subject: Jitter and alerts. Status: current.

In a trial of 0.3.0, a jammed trailer raised nothing, and polling could not tell a dead tracker from our own outage. Only the engine knows that difference, because its waits run on a clock that leaves out our delay.
The options below that have no numbers were thought through and not built.

## Where the state lives

A device's row has no room: all 32 flags and all 64 bits of traits are taken.

| Option | Against |
|---|---|
| The row's `heardAt` alone | Backlog moves it, and a live position that is held for an outage does not. Both are the wrong way round |
| More words in the row | Every fleet pays for them in memory and cache lines |
| A part of `Extras` | It needs a flag, and `Extras` is reckoned at 400 bytes |
| **A side table of `Pulse` objects**, empty until some operator asks | Watched devices pay about 120 bytes and a cache miss or two for each position, with no read-ahead yet. A checkpoint encodes them on the engine's thread |

The timer is the device's usual one. An ordinary position only writes the pulse, so a device that reports is woken once in each `silent_after_s`.
A changed setting starts a `RollCall`, which is paced like the sweep. Without it, a trailer that reports hourly would be unguarded for an hour.
Arming every device at the shortest limit of any of its operator's zones would have needed no hook for entering one. But a single zone of 5 s would then move a timer at every position of the fleet.

## What a sign of life is

| Rule | What goes wrong |
|---|---|
| At most 30 s old by our clock | A tracker in the wrong time zone is silent for ever. So is a whole fleet while it drains the queue that our outage caused |
| At most `silent_after_s` old | With ten minutes, `resumed` comes in the middle of a backlog |
| **That first rule, or the device's clock has gone on as far as the clock of waits, less 30 s** | A device's first position counts whatever its age. A clock that is set back by over 30 s counts again only once `Pace` has learnt it, and not while a gap is awaited |

The last rule needs no case for our outage: the clock of waits stood still, so what we kept waiting has kept up with it.
Leaving our outage out is still not enough. A tracker with an interval of 8 s and a limit of 10 s may lose its one try to us, and next speak 8 s after we are back. So if waits have stood for a second since the last sign of life, the device gets an interval and 10 s more.
Starting the whole limit again was rejected, since brief stands could then put off a limit of an hour for ever.

## How the alerts are stored

An item's type has two bits, and one value was free. It now means a `Notice`, alone in its group and counted with the enters, so searches for visits never decode one.
An attachment would have been invisible to old readers with no filter. But it is not counted in pages or cursors, and every attachment is taken for a correction.
The node that answers a reader filters the page. For a page with no notice that is one look at each group's first item, and no copy.

The flags of a zone's record were full too. The two limits are flagged in a spare bit of the operator's length, and lie at the record's end, so no offset moves. What 0.3.0 kept under these names is JSON, and stays so.

## What went wrong

- The model and the engine differed on 17 devices in 300 seeds. The main cause was a bug: a backlog that filled the gap under a held live position counted as life once it was under 30 s old.
- A `silent` names the newest place that backlog has shown. Writing that place into the pulse made the test of keeping up too strict afterwards (seed 342).
- The other 12 differences in 2,600 seeds were a usable position that came after a later one with no fix had been judged. It is late, and counts for nothing. Counting it would also count a repeat of a frozen fix. The model's stories now leave that case out, and 3,000 seeds agree.
- With garbled counters, two silences followed equal positions and had one id. `Pulse.tieBreak` keeps them apart.
- Reading the code showed that replicas could differ. The timer was set for any position in the second pass, and which pass finishes a position depends on the index's cache. 100 seeds under strain did not show it. A test that restarts one replica does.

## Speeding and the nearest devices

Speeding is judged where a position is believed, so a glitch is never a speed. Its state names episodes by text, which costs an allocation for each position of a device that has been too fast, but needs nothing from compaction.
For an operator with any speed limit, each moving device that is inside any zone takes the second pass.

The nearest devices are found by a scan of each shard's rows, in slices, as `bbox` does. An index by place would have to be updated by every position, for a question that few ask.
