# A living majority must get a leader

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
