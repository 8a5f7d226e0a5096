# Erasing a device's history

Subject: Erasure. Status: current.

This is the design of 0.4.0. What it does to the engine has since [changed](erasing-only-the-period.md).

## The problem

A platform cannot hand drivers' positions to a system that cannot forget them. In 0.3.0 only retention removed history, by age and for everyone.
One position lies in the Raft log, the head, a segment or pack, the other half of a split, the engine's row, ledger and outages, a dossier, a sink's page in hand,
a spool, and any copy that was set aside. Segments are immutable and shared by hard link, and cursors point into them.

Wanted: unreadable at once, out of every file soon, every cursor still valid, and no cost to a fleet that never erases.

## The design

| Step | Where | What |
|---|---|---|
| Order | `ErasureOrders` | A control row. Every owner follows the table, so a request that dies half way is finished all the same |
| Erase | `ErasureNotes`, `Forgetting` | One entry clears the engine and the dossier, cuts the heads and hides the positions |
| Announce | `Hiding`, `ErasedVisits` | The owner finds the visits by the exits' index. Further entries log their removals, and the last hides their alerts. Then the request is answered |
| Purge | `Purge` | The owner's checkpoints replace the segments, 128 MiB of work at a time. Followers fetch them like any others |
| Shed | `Shedding`, `LogRoll` | Each replica ends its log's file, and asks for checkpoints until the ordinary trimming has taken it |
| Close | `Erasures`, `Leftovers` | Once all members say that their replicas are clean, each deletes what it had set aside |

## Options

Only the chosen one of each row was built. The others lost by argument, and have no measurements.

| Question | Chosen | Others, and why not |
|---|---|---|
| How data leaves the files | Rewrite the segments | A key for each device, to be destroyed, would also reach backups. But it puts a cipher on the hot path for every fleet, and a period needs a key for each period. Hiding alone leaves the data on disk |
| Who rewrites | The owner, in a checkpoint | Every replica at the entry would save the transfer. But a keeper applies no entries, and the apply thread may not read files |
| How an enter is known to belong to an erased visit | A list of episodes, found by the owner between two entries | Its own time says nothing of how long the stay went on. A list made before a single entry misses what closes in between |
| Which shards log it | All | Only the device's own would save the others about three checkpoints. But the other half of a split has its segments and perhaps its log, and nothing records that for the log |
| A cursor inside a track | Blank rows before the last kept row | Counting by time in place of rows would change the cursors of 0.3.0. The blanks show how many positions there were in that segment |
| A cursor inside a group of alerts | Three bit sets after the group (`Holes`) | Dropping the whole group takes the enter of the next zone with the exit of the erased one. Ignoring it makes a reader skip an alert |
| Late positions of the period | The owner drops them before it logs | Dropping them only when applied leaves them in the log after `done`. Replicas do that too, but only between the two steps |
| The log's open file | Set Ratis's private size of it | Logging 8 MB of filler needs no internals, but costs that on every replica of every shard. Rolling it directly leaves an empty open file, which Ratis never has by itself. A change of term rolls it too, at the price of a failover |
| A device that has moved on | It keeps its stays, and loses old places | Always starting afresh is simpler, but erasing last month's driver would end today's billed stay with no exit |
| Set-aside copies | Deleted whole | They may be damaged, so they cannot be rewritten. Those of an override are left to an administrator, or any operator's key could destroy the only copy of another's data |

## What it costs

With no erasure, an entry pays one comparison on the owner and a walk over its commands. A position pays nothing.
A shard that has a device with an erasure decodes each entry once more on the owner, for good, and a live row passes on its time alone. That has not been timed.
Each order is a note of about 100 bytes in every shard, for good, which is why an operator may give only 1,000 a day.

## Traps

- A follower makes packs from its own parts when the stamps match. One that had been away would so have made a dirty pack under a clean name. The manifest now says when files were last rewritten.
- A review across the hole sees the van in the depot at the first position after it, and brings the end of the erased visit back. `ErasedStretches` stops that.
- A webhook that is failing holds its page for ever, so the operator's sinks are opened anew.
- A segment that is cut and rewritten at one stamp would have one name for both files. It waits for the next checkpoint.

## A name that is used again

At first a new operator of an erased one's name could read its zones' revisions, and the manual said to choose another name. It could also list the old erasures, with their devices, and it inherited the settings.
Refusing the name would break a platform that names operators after its customers. Hiding revisions by the order's time would rest on two nodes' clocks, and a restore deletes the zones long after that time.
So the removal notes the catalog's version in a control row (`ErasedZones`), and every history begins after it.

## Do the tests see anything?

`ErasureIT` passed at its first run, so each mechanism was taken out in turn. It fails without the shedding of logs, without the deletion of set-aside copies, and without the reopening of sinks.
Unit tests fail without the blanks, the holes, the guard on packs, the sifting between the steps, `ErasedStretches`, and the forgetting of old places.

## What is left

- An episode is a hash of the device, zone and `seq`. Whoever has a removal and the list of zones can search for the zone, though not for the time.
- The engine's spill lies in unnamed files that snapshots share, so held positions stay there until the whole file is unreachable.
- An erased operator's zones stay in the catalog's files until a compaction, which needs a retention.
- If two devices share all 32 bits of a rank, and one's track is dropped while a cursor stands in the other's, that page skips rows.
- An archive in a bucket must be rewritten in `Purge`, or be an `Erasures.Holder`.
