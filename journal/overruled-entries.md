# Undoing the loss after a disk went back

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

## What is left

| Case | Now |
|---|---|
| A's checkpoint already covers the lost entries | A used to refuse appends for ever. It now sees that the leader has a later term at an index that it had committed, and sets the replica aside. The positions are in that copy's segments, and nothing reads them. If C is distrusted at the same time, B alone is no quorum and needs an override |
| The others have trimmed their log past A's end | A gets a checkpoint, and drops its log unseen. Keeping it would mean checking up to 256 MB a shard after each long absence |
| Zone edits, keys and settings | They are not undone. A's copy of the catalog can then differ from the others' |

All three want the same thing: on the sign of a rollback, compare A's whole archive and catalog with the others', and not only its log.
