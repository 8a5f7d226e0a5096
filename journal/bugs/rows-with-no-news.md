# Rows with no fix, and heartbeats, changed answers

**Found by** a model that tested the core, in three scripts. None needs a fault, and 0.6.0 has all three.

| What happened | Cause | Fix |
|---|---|---|
| One row with no fix and no time, in a backlog, dated the next alerts at the upload. An enter came after its own exit | A row was blind only if it had a time of its own, so this one's arrival moved the device's clock | Every unusable row is blind. One with no time is taken only if it is about due |
| After one hello with no fix, yesterday's trip raised nothing | The hello showed that the device keeps our time, so the trip met the zones of yesterday, which were none | Only a usable row shows that, in the engine and in reviews |
| A parked van that repeats its last fix under new numbers never got an edit, a delete or a silent linger | Each beat was timed before the edit, and so met the old revision. But it also counted as being heard, which began every wait again | A beat leaves the time at which the device was last heard alone. It also has edits swept 3 s later |

## Heartbeats

| Option | Why it lost or won |
|---|---|
| Treat a beat as a copy | A van that had stood for over two minutes would then wait an hour for an edit, where 0.6.0 often reached it in 10 s |
| Sweep at the beat | A beat can be the first row of an upload, whose later rows show that the van had left before the edit |
| Keep the time of the last real fix beside that of the last row | A device's row has no bit left |
| **Leave the silence running, and sweep 3 s after the beat** | Chosen. Any real position in those 3 s calls the sweep off |

A repeat whose time is within a minute of ours is no heartbeat, since a tracker with whole minutes for times would otherwise seem silent. So a silent linger can come up to a minute late.
I first took every repeat that our clock did not vouch for. `NamingTest` then found false `silent` alerts: after a clock has jumped ahead and back, a parked truck's live positions are dated at one estimate. Only a device that keeps our time has heartbeats now. Any other meets an undated edit at once anyway, but its silent linger is still put off.

**Test.** `RowsWithNoNewsTest`. Nine of its cases fail without the fix.
