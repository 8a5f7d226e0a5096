# A stale owner cannot alert, because it cannot commit

Subject: Replication and failover. Status: current.

## Problem

An owner freezes with lingers due. Another takes over and fires them. The first wakes, and must neither fire them again nor
answer as if it were current. Production systems do this in different ways, from the field notes of earlier trials:

| System | Fence | Known hole or cost |
|---|---|---|
| Kafka transactions | The producer's epoch | Covers only writes into Kafka. Before 4.0 a delayed commit could end a later transaction |
| Flink | Output commits with the checkpoint | Alerts are hidden until then |
| BookKeeper | The new owner has a quorum persist a fence | A fenced write may or may not exist |
| Locks and leases | Time | A pause outlasts the lease |
| Zeebe | A processor over a replicated log, with standbys that replay | The nearest to ours |

## Decision

There is no second write to fence. An alert exists only as the result of applying a committed entry, and time passes for the engine only
inside entries. A woken owner can propose an entry that says a minute has passed, but Raft's term refuses it. The new owner has
applied the same log, and has nothing to fire again. We built only this: the others need a commit of the output beside the commit of the input.

That left five smaller ways for an owner to do harm.

| Harm | What we do | Considered |
|---|---|---|
| Raft fails one entry and commits the next, so a sender's later batch is saved before an earlier one | An owner numbers its entries under a random session. Every replica passes over one that does not follow its predecessor | A replicated table of senders, which would have to be checkpointed, expired and split. Since senders start a new stream after any refusal, two numbers do |
| A deposed owner answers a query | It first asks a majority for its term | A lease saves the round trip, but trusts clocks across a pause. The feed needs neither: a committed prefix is never wrong |
| Our outage uses up a device's wait, so a late position is given up and the alerts differ | The owner logs elapsed time from its monotonic clock, and leaves out 3 s after it takes over, wakes from a freeze, sees an entry stall, or loses a follower | Wall time, which a failover or a clock step would spend |
| An owner's clock jumps a year ahead, and stamps never come back | The replicas' clocks outvote it when they differ by over 2 s | |
| An owner computes something different from the others | Replicas report a digest with each reply. One that a majority contradicts is set aside, the owner included | With one replica down a difference can only be reported |

The lost follower is in that list because of relays: positions on their way through its node are stuck, although the owner is well.
Three seconds was too little. A black-box check froze a node for 5 s, posted each device's missing position to it, and lost 48 of 60 visits.
Now waits stand still for as long as a follower hangs, up to 15 s. One whose connections are refused has died, and gets only the 3 s.
The price is that a position that really is lost holds its device for up to 21 s instead of 3 s, just after a fault.

We first paused an operator for 3 s whenever one of its batches missed an entry. At the edge of capacity that is always, so nobody's wait would ever end.
Now a missed entry costs half a second, and a refused backlog stops only the waits that a backlog could end.

The digest is checked a second or so after the alerts are readable. It catches a bad replica; it does not unsay what that replica said.
