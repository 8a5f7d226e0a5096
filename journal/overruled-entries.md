# Undoing the loss after a disk went back

Subject: Replication and failover. Status: current.

## Problem

A and C acknowledge an entry while B is down. C's disk is rolled back to a snapshot, and B and C start without A. Their disks hold the same bytes as if the entry had never been sent, so they must
serve ([the bug](bugs/k13-rolled-back-disk-votes.md)). When A returns, Raft has it drop the entry, and with it the last copy of acknowledged positions.

## Options

These were compared by reasoning. Only the last was built.

| Option | Verdict |
|---|---|
| Submit every dropped entry's rows again at once | Every failover drops a few entries, whose rows the senders have sent again. The engine would get a second copy, seconds or days late, in the very situations in which it finds copies hardest to know |
| Only when A remembers a later generation of C | That sign is real, but it misses a rollback of under 2 s and a C that has died since, and B's append can come before C's heartbeat |
| Strike rows off as they pass through A's log again | No query is needed, but the list must outlive a crash and be right after a checkpoint |
| Keep the rows in a file, wait 20 s, and save those that the owner's archive lacks (chosen) | Each step can be repeated. An ordinary failover costs one small file and one look-up for each device in it, and saves nothing |

## What I had wrong

I took it that A would always drop its entries. In the simplest case it does not. A and C elected in term t + 1. C goes back to term t, and B and C then elect in term t + 1 as well. Their entries have
the same terms and indexes as A's, so Raft takes the two logs for one. If A's side had more elections, A even wins, and the entries that are dropped are ones that B has applied.

So a replica that starts while a voter has yet to vouch for its disk goes on from a term taken from the time of day, in tenths of a second. The later start then outranks all that came before it. A random leap
would keep the terms apart, but not in order. Raising a term is always safe, so a wrong clock only brings the old state back. It costs one election if the group had a leader, which needs
more than three voters or a cut link. Only a node's start does it: a replica also restarts to install a checkpoint, and would depose its leader each time.

That exposed an older trap. Ratis ignores the later term of a replica that is still joining, so such a replica could never join. The leader now steps down to that term.

`isCaughtUp` was true of A before any append had compared the logs, since a heartbeat compares only terms. The test first waited on it, and failed one run in two.

## Beyond the log

That first version left out positions that a checkpoint of either side had passed, and everything but positions. I had guessed that all of it wanted one comparison of A's whole
data with the others'. It took three mechanisms, since each kind of state spreads in its own way. Again the options were compared by reasoning.

### Positions

| Option | Verdict |
|---|---|
| Check A's whole log whenever it gets a checkpoint | Up to 3.2M look-ups a shard after every long absence, and expired rows would come back |
| Do so only after a leap of terms | Any restart beside a dead node leaps |
| **Each shard notes where its last 1,000 owners' sessions ended** | Chosen. About 20 bytes an owner. The fork is exact, and a replica that was only behind keeps nothing |

A replica whose checkpoint was out of line used to be set aside. But A's return also exposes C, so that left B without a quorum. It is now emptied in place and keeps its vote.

### Keys, sinks and settings

Every node mirrors the control tables, and takes whichever view has the higher version. After a fork the two sides used the same numbers, so their rows mixed.

| Option | Verdict |
|---|---|
| Submit the dropped proposals again | Most were never acknowledged, and some have no expectations, so they could undo later changes |
| A resets its mirror when its log is cut | By then others may have taken its higher version |
| **Versions skip 100 for each term, and the gaps are recorded** | Chosen. The side that went on always outranks the other, and a node whose version lies in a gap knows exactly which rows were lost |

An override's leap had to grow from 2^32 to 2^42 to stay above these.

### Zones

A record names earlier revisions by handle, so one that is appended to the wrong copy means something else. Each pull now carries a checksum of the last shared record. A difference stops
the replica from applying until the leader has said which copy is right. The wrong one has its later revisions written out, and is fetched anew after a restart within the process, since engines hold its handles.
Cutting the journal would save that fetch, but would tie this to the journal's layout. The revisions are made again one zone at a time, each on condition that it is unchanged, so a large lost import is quicker to import again.

## What cannot be undone

| Case | Why |
|---|---|
| A never returns with its folder | No copy exists |
| Alerts of the lost time | The log is never rewritten. The positions come back late, and correct the visits |
| The restarted nodes' clocks are behind the last leap of terms | Their terms do not leap, and Raft cannot see the fork |

## The rule in full

These details of 0.4.0 go with [the manual](../docs/internals/replication.md).

A replica that returns may hold entries that the others have gone on without. As a rule they were never acknowledged, and their senders have sent the positions again.
But the disks look the same if they were, and one of the others was [rolled back](../docs/operating/failures.md#vouching-for-a-folder). So the replica writes those positions to disk before it drops the entries.
After 20 s it asks the shard which of them it lacks, and saves those. `waypost_positions_rescued_total` counts them. A position that got a 503 may thus be saved later.

It does the same with positions that are already in its checkpoint, and before it takes the owner's checkpoint or is deleted. Each shard remembers where its last 1,000 owners stopped, which shows where two histories part.

A node also notices if it has zone edits, keys, sinks or settings that the others lack. For zone edits it starts again, within its process, and fetches the catalog anew.

| The lost change | Outcome |
|---|---|
| Nobody has changed that zone, key or setting since | It is made again, and the log says so. A zone edit with no `effective_at` takes effect from then on |
| It has been changed since, or it moved or split a shard | The later state stays. The lost one is in `state/not-restored/`, with zones as GeoJSON that you can import. The status names the node until you delete those files |
| The node had logged it, but stopped before it recorded the commit | It is not made. Zones and control rows go to `state/unconfirmed/`, which keeps its newest 100 files. Since 0.5.0, such a change [was never acknowledged](bugs/acknowledged-change-passes-for-unconfirmed.md) |

A replica that starts while another voter is down goes on in a term that it takes from the time of day, so that the two sides never use one term for different entries.
