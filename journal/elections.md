# A living majority must get a leader

Subject: Replication and failover. Status: current.

## The test that failed once

`aReplicaBehindTheTrimmedLogGetsTheCheckpoint` once waited 30 s for a leader, and then passed 67 times alone.

| Guess | Verdict |
|---|---|
| A call waits on the same node through a new term | True of the code, and fixed. But a deposed leader answers its calls, so it needs a dead link as well |
| A parallel test took a stopped node's port, with the same ids and secret | Possible about once in a thousand runs. Each test network now has its own secret |
| A hint pairs the old leader with the new term, and only a later term could replace it | A real race: Ratis raises the term before it forgets the leader. Within a term the latest word now counts. I was sure that this was the cause, and it was not |
| The machine was too slow | No: on one core, eight tests at a time passed ten times in a row |

What found it was making the test print every replica's role, term, log and hint on failure, and running 14 tests at once on four cores
of a cold JVM. Two failed in the first run, in the same state: one survivor had six entries and the other none. A third founder that starts
slowly misses the first entries, and Ratis 3.3.0 ignores the vote of an empty log once the candidate has committed anything, in case that disk
was wiped. So if the first leader stops early, nobody is elected until it returns. One core hid it, because all three founders were equally slow.

Here a wiped replica is another voter, so an empty log is honest. The transport drops the field that Ratis judges by. A real cluster was exposed
only in the first moments of a group.

The same stress failed `MembershipTest` in two runs of four, and there the fixture was wrong. It had two shards, so after 2 s of calm the planner
ordered splits, which its toy shards refuse for ever. On a fast machine the test was over that step sooner. It now has six shards.

## Changes of voters

One known case needed an override: the leader dies in a joint configuration, and the leaving replica has the longest log. Going through
every state of "who has the entry" found two more. Each has a test in `RaftGroupTest` that fails without its fix.

| Trap | Window | Closed by |
|---|---|---|
| Ratis refuses any candidate that is not in the voter's own configuration. B is down while D replaces C; A dies; B returns. B and D are a majority, but B will not vote for D, nor D for B's shorter log | As long as B is behind | `StrangerVote` grants the vote by Raft's rules |
| The leaving replica may not stand, and votes for no shorter log | Milliseconds | From the change on, it is sent only what a staying follower has |
| A new leader's first entry drops the old half of an uncommitted joint configuration. After a swap of C for D, a majority of the new voters and one of the old could then go on apart | Milliseconds, and two more faults. Found by reading, not seen | Voters change one node at a time, so any two majorities meet |

The first fix would have widened the third trap, since the newcomer can now win with votes of replicas that lack the change. A swap of
incarnations stays one step: the old one can never vote again.

For the stranger's vote I weighed three ways:

| Option | Verdict |
|---|---|
| The longer log sends its entries to the shorter | Needs a checkpoint transfer without a leader once the log is trimmed |
| Ask Ratis for the vote in the name of a known voter | Public API only, but the saved vote names the wrong node, which could then collect it a second time |
| A class in Ratis's package that records the vote (chosen) | 40 lines. The compiler checks it against each new Ratis |

Ratis logs a change a moment before it adopts it. I took that for microseconds and left it, but under stress the leaving replica got the entry in one run of six,
either then or as the other senders stopped. Both ways are now shut.

What is left: while one of three voters is gone for good, losing a second loses the quorum, however many blank replicas are up. Replacing it now passes
through four voters for a moment, in which all three living ones are needed.

## Outages of 20 and 37 s that ended by themselves

Seed 7101, on the build before these fixes, left one shard without an owner for 20 s after the network had healed, while all others had one at once.
Its leader had stepped down in a joint configuration, which the newcomer had and the other voter, it seems, had not. From Ratis's source: the newcomer
stands and is refused as a stranger, but the old leader grants its pre-vote, and granting one resets the granter's own timer. So the one
replica that can win stands only when the random time-outs happen to let it. That fits the unexplained 37 s of an earlier run too. It is an inference from
the logs, which do not record votes. The stranger's vote lets the newcomer win at its first try.

## The deadlock on closing

Ratis closes its log under a write lock and joins a thread that may want that lock. Its main branch of July 2026 still does. We ended that thread
before our own calls to close, which missed the three places where Ratis closes a replica itself. All of them stop the state machine
first, so the thread is now ended there.

## Elections that fed themselves

With 136 or 160 shards, three nodes and their load on four cores, and no fault, no shard had an owner for 60 to 170 s, in four runs of four. CPU was short, so heartbeats came late and elections began.
Each ownerless shard was then looked up every 40 ms on the heartbeats' own connection and thread, and each candidate polled its votes every 5 ms.

| Change | Why |
|---|---|
| Votes and look-ups have a lane and a thread of their own | They are many just when heartbeats are late |
| All look-ups for one node go in one call at a time | The slower the node, the fewer calls it gets. Read barriers share them |
| A search slows down after 1.5 s, to two tries a second | A failover is over before that |
| The replicas' timers are watched on another thread than the one that sends heartbeats | It starts the threads of elections, and starting a thread waits until that has been scheduled |
| The time-out is eight times the node's own lag, from 1 to 8 s | The others make a storm cheaper. Only this keeps it from starting |
| A round lasts twice as long as a vote took, and half as long again from the third term in a row | A fixed second can be too short for ever |

The changes were measured together, so their shares are unknown. An earlier trial of slower retries with look-ups off the control connection, and nothing else, fell to 44 owned shards of 160.

`faults --url` for 60 s against 160 shards, with nodes and load on four cores of a busy machine, sampled every 10 s:

| Run | Seed | Fewest owned | Slowest alert | Ended after | Promises but 5 |
|---|---|---|---|---|---|
| 1 | 1 | 159 | | Stopped by the script at 215 s, while it read the positions back | No verdict |
| 2 | 1 | 157 | 189 s | 309 s | Held |
| 3 | 2 | 154 | 295 s | 415 s | Held |
| 4 | 3 | 160 | 58 s | 273 s | Held |
| 5 | 4 | 160 | 50 s | 286 s | Held |

Saving never stopped. Runs 4 and 5 also had the new batching of senders and the new word of delays. After a kill, with 12 shards, a post was saved in 0.96 to 1.08 s, and after a freeze in 1.04 s.

What the time-out should follow was the hard part:

| Measure | Why not |
|---|---|
| The gaps between a leader's heartbeats | One freeze would slow the next failover, and healthy followers would bear a starved leader that they should replace |
| The number of failed rounds | A node that was cut off would come back with a long time-out, just when it should be quick |
| How late the node's own heartbeat thread runs (chosen) | One observation may only double it, so a single pause counts for nothing. A leader whose calls fail at once is not waited for at all |

Reading Ratis for this explained the new groups in tests that elected nobody for 30 s with terms rising. Until a replica has had a leader, Ratis uses its short first time-outs, 150 to 500 ms here, for the rounds too.

## Three fixes that Ratis has made since

| Fix | Here |
|---|---|
| RATIS-2646: a leader could be late to step down for a follower's later term | The appender asks again every 50 ms, and no safety rests on it. The same code ignores a joining replica's term altogether, which [did matter](overruled-entries.md) |
| RATIS-2843: a stale record of a follower after its appender was restarted | The record is cached only while the leader is not among the voters. Ours hands over before it leaves, and `PeerAppender` never ends by an exception |
| RATIS-2906: a write could complete before its flush, at the start or after a truncation | `SyncedLog` decides what is on disk, and does not use those futures |

These three were judged by reading their patches.

## Connections and time-outs

These details of 0.4.0 go with [the manual](../docs/internals/replication.md).

Load should not cause an election, and an election must not cause the next. To keep heartbeats out of the way of both, each node has six connections to each peer that it calls:

| Connection | Carries | Thread |
|---|---|---|
| Control | Heartbeats | Its own. A heartbeat takes no lock, and waits for neither the disk nor the engine |
| Election | Votes, and questions about who owns a shard. All questions for a node go in one call at a time, and a search that finds nobody slows down | Its own |
| Log | Entries to followers | Its own |
| Ordinary | Relayed batches, queries and the feed | Shared with bulk |
| Bulk | Checkpoints, segments and zones | |
| Word | What each node [is holding up](../docs/internals/flow.md#how-our-delay-lengthens-waits) | Shared with bulk |

A follower stands for election after about a second of silence. A node whose own threads keep running late bears a longer silence, of up to 8 s, which
`waypost_election_timeout_seconds` shows. One pause does not raise it, and it does not apply to an owner whose process has died, since calls to that one fail at once.
The rounds of an election also grow, up to 8 s, while votes come too late to count.

An election needs the new term on the voter's disk. A voter whose syncs are slow writes terms ahead of need, so it costs a few rounds.
