# The replicated log: Ratis, with our own transport and checkpoints

Subject: Replication and failover. Status: current.

## Problem

A position is acknowledged only once a majority has synced it, and alerts must be a pure function of what was committed.
Earlier trials compared three logs at 800,000 positions/s, with no real evaluation:

| | Ratis 3.3.0 | SOFAJRaft 1.4.1 | Kafka 4.4.0, transactions |
|---|---|---|---|
| Cores, 50 ms batches | 1.2 to 1.8 | 1.8 to 2.1 | 2.2 |
| Highest rate with p99 under 1 s | 24M/s | 6M/s | 9.6M/s |
| Stall when a node is killed | 1.1 to 2.0 s | 0.8 to 1.0 s | 2.2 to 6.1 s |

So Ratis. But all three lost acknowledged entries to a voter that came back empty, and the trials listed a dozen more Ratis
traps. The question left was how much of Ratis to use.

## What we kept and what we replaced

Ratis does elections, the log files, commit and joint consensus. Three things are ours.

**The transport.** Ratis's gRPC transport addresses peers by host and port, and an append does not check whom it is for. Ours
runs over the node's peer connections, addressed by node and incarnation. That also left one TLS set-up and one port fewer,
and lets each reply carry the follower's applied index, catalog version, clock, disk state and digest, which is all that the owner's
admission and checks need. We expected it to be much cheaper too. It was not, at first: see [entry-cost.md](entry-cost.md).

**Checkpoints.** Ratis's snapshot install syncs nothing, replaces a directory in two renames, and reloads a machine that may be
in the middle of an entry. Ours is one checksummed file. The receiver verifies and syncs it, fetches the segments that it names, stops
Ratis, and starts again by the same code as after a crash. With no port to bind, each replica can be a Ratis server of its own, so
one can stop, or refuse to open, without touching the rest.
Our first sender made heartbeats only while one call was slow. A 44 MB checkpoint is 44 quick calls, so the receiver heard none, timed out, and refused the rest. Only the
full-scale run had checkpoints large enough to show it.

**Who a voter is.** The first design had the control group remove a damaged replica and add it back. That needs the control
group to be up, and any slip in the order lets an empty log vote. Instead each replica's folder draws a random incarnation when it starts
blank, and the voter is the node and the incarnation. A blank folder cannot answer in the old name. The leader hears "another
incarnation", and swaps the two in one change, which needs a majority of the old voters.

## Torn tail or damage

A torn last entry must be cut off, or a power cut on all nodes leaves no quorum. Damage to an acknowledged entry must not be,
or the replica helps elect a leader without it. Ratis offers "refuse both" or "accept both".

| Rule | Fails on |
|---|---|
| Bad entry with nothing valid after it is torn | A flipped bit in the last entry; a file cut short; sectors of one sync written out of order |
| Bad entry with an unwritten (zero) sector is torn | A block zeroed in the middle; a file cut at an entry's end |
| That, and it lies beyond a mark of what was synced (chosen) | Only damage that looks like an unwritten sector, in the last seconds before a power cut |

The mark is one word in a mapped file, raised after each sync and never synced itself, since any value that reaches the disk is true.

## Traps

| Trap | Found | Closed by |
|---|---|---|
| A wiped voter votes | Earlier trials | Incarnations |
| No directory sync after a new segment, term or vote | Earlier trials | `LogDirectory`, before the reply leaves |
| Every stored group opens at start, unchecked | Earlier trials | A server per replica, after `LogInspector` |
| Closes for good after a minute's pause; keeps the log for an absent follower | Earlier trials | A setting; we trim the log ourselves |
| A request may fail and the next commit | Earlier trials | Numbered entries: [stale-owners.md](stale-owners.md) |
| A leader serves only after applying its log | Earlier trials | A replica far behind waits 3 s before it stands |
| The read index skips its round trip while the commit index stands still | Source | `ReadBarrier` asks a majority for its term |
| A repeated append is confirmed from memory, before the first copy is synced | Source | The reply is withheld |
| A heartbeat with no previous entry commits entry 0 unchecked | Source | The leader sends only a commit index that the message proves |
| Nothing commits while the leader's own disk hangs, and its heartbeats prevent an election | Source | It hands over after 0.8 s |
| A joining or leaving replica refuses to vote until a leader has spoken to it, and closes if it times out | The fault test: a shard stayed without an owner after its leader died in a joint configuration | It always votes, and stands only while it is a voter |
| A change of voters is re-examined only when the leader is idle | The fault test: a newcomer died while catching up, and blocked every later change | The sender for that newcomer prompts the check |
| A term that could not be written is used all the same, and a candidate that failed so never stands again | Filling the disk under load | The replica restarts from its files |
| On a full disk the "atomic" write of term and vote renames an empty file into place | The same test, with the fix above: all three replicas restarted, found the file empty, and set themselves aside | A second, synced copy of the term. The replica goes on from it with its vote spent |

Five more, in elections and changes of voters, are in [elections.md](elections.md). The rows on repeated appends, directory syncs and the term were not enough: see [what-is-on-disk.md](what-is-on-disk.md).
