# Committing zone edits in groups

Subject: Zones and the catalog. Status: current.

## The problem

A dispatcher makes and ends zones all day, one a request. The target is 2,000 edits a second for under one core in all, at a p99 of 250 ms.
Release 0.3.0 filled four cores with 1,328. Each edit paid a barrier on the catalog group, one on the control group to see whether its key was revoked, and a Raft entry:
about 12 calls between nodes and 2 ms of CPU. A delete paid a second catalog barrier. The quota check went through every edit under way, under one lock.

The floor is one HTTP request, one parse and three index updates. In the profile below, the handlers, the parser and the catalog's state machine together are 7%, or about 60 µs an edit.

## The design

`EditGroups` gathers what a node is asked within 50 ms. A group passes both barriers once, asks each request whether it is still wanted, and is logged as one entry that holds the old entries.
So each edit keeps its id, record, version and outcome, and the journal's format is unchanged. Beside a 0.3.0 node the barriers are shared and the entries are not.

- A delete needs no barrier of its own if the node knows the zone.
- `ZoneQuotas` keeps a sum for each operator of what is under way.
- The journal's sync is asked for after a group, not after each record.
- The group remembered 100,000 request ids, which is only 50 s at the target. Groups let that grow to 300,000. It hangs on the kind of entry, so that old and new replicas forget alike.

These were considered and not built:

| Option | Why not |
|---|---|
| Start a group when the last has ended | On a fast disk the groups stay small. With no quorum, an edit would wait out two time-outs |
| Pace each of the three round trips by itself | An edit would wait for three turns |
| One record and version for a group | Conditions, outcomes and editors go by version |
| Gather on the leader | It saves entries, but not the calls and barriers |

## Figures

Three nodes, 12 shards and the client on four cores, with 2,000 edits a second offered over 2,000 connections. CPU leaves out the compiler.
The machine's load average was about 400 on 32 cores, and the JVMs were still compiling, so **the rates and latencies say little**. The row for 0.3.0 is from an earlier, calmer run.

| | Edits a second | Calls an edit | CPU an edit | Cores in all | p99 |
|---|---|---|---|---|---|
| 0.3.0 | 1,328 | 12 | 2 ms | Saturated | 1.5 s |
| Groups, third 12 s | 1,871 | 0.9 | 0.97 ms | 1.8 | 1.4 s |
| Groups, sixth 12 s | 1,423 | 0.6 | 0.80 ms | 1.1 | 2.0 s |

The target was not reached in this run. The changes were not measured one by one.

## What is left

I expected the catalog's own round trips to be nearly all of the cost. What remains is mostly Raft and the network, by the counts of calls chiefly the shards':

- Every shard logs ten entries a second to take up new versions. With positions flowing it logs those anyway.
- An owner whose followers lack a version sends them heartbeats every 20 ms, for each shard, although the version belongs to the node. That is about 90 calls a second a node.
- `CatalogSpread` asks each shard by itself, 55 to 126 calls a second a node, and each answer polls every 4 ms. One question for each node would do.

Groups are by node, so their fixed cost grows with the number of nodes that take edits.

## A second pass

The figures above had missed one thing: each edit later came to ask three nodes by itself whether they had saved it. Three nodes, 6 shards and a client of 2,000 connections shared four cores, with no positions.
Each row is one run, and gives its stages of 12 s from the fifth on. Cores are those of all three nodes, without the compiler.

| Build | Calls a second on a node | Cores | p99, ms |
|---|---|---|---|
| Before | 2,400 | 2.3, 1.8, 2.0 | 345, 280, 275 |
| A group asks once. An owner asks its followers only just before its turn, and a shard's answer waits for an entry in place of polling | 460 | 1.5, 1.3 | 235, 188 |
| Also, a short Feature is parsed where it arrives, and waiters are woken without a thread each | 455 | 1.4, 1.3 | 313, 187 |

The first row had a heap of 600 MB and the others 1.5 GB. With 600 MB the second gave 1.5, 1.9 and 1.8 cores, so **the gain in CPU is about 15%, and the last step's cannot be told from noise**. The target of one core is missed.

What is left is flat. Of 2.3 cores under the profiler, 0.5 go on putting threads to sleep and waking them, 0.45 on HTTP and 0.25 on the handlers. Most of the rest is the fixed cost of 60 groups and 60 shards' entries a second, with their syncs.
An edit still changes threads five times. Answering from the group's own thread, with no virtual thread for each request, would be the next step.

Beside positions an edit also waits for every shard's next turn, which is 175 ms apart, and for the slowest of them to apply. In [`platform`](platform-at-full-size.md) its p99 was about 0.9 s.

## Uploads

A client keeps to one node, so that node parsed every request of an upload. `zones import` and `bench` now deal their requests among up to three of the nodes that they are given.
On twelve machines 48M zones took 234 s with six nodes parsing, and 176 s with all. Parsing was not the limit there: every node indexes every zone on one thread, and half of that thread's time was the host's work on fresh pages.
A node counts only its own edits under way against a quota, so a spread file saved 258 zones under a limit of 100. `zones import` now reads its operators' limits first, and keeps to one node unless the whole file surely fits.
