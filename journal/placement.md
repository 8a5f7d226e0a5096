# Placement: a pure planner, and owners that carry out its plan

Subject: Membership and upgrades. Status: current.

## Problem

Replicas must move for deaths, drains, racks and growth, and shards must split, while any node can crash at any step, and with no part of
the work growing with the square of the cluster.

## Shape

The control tables hold, for each group, its `replicas` and perhaps a `target` or a `splitAt`. The control leader runs `Planner`, a function of those
tables and of who answers, and only writes targets. Each group's owner compares its voters with its row and takes one step. Nothing remembers a move in
progress but the row and the Raft configuration, so there is no recovery code: the next owner or leader does the same comparison.

The alternative was a controller that calls each step on each node. It needs the same idempotence, plus a table of operations, and puts
every move's traffic on one node.

Rules that came from asking "what if it stops here":

- A live replica leaves only after its successor is current. A silent one leaves in the same change that adds its successor, because four
  voters with one dead need all three others.
- A node deletes a replica only when both the control group and the group's owner say that it is out. The row alone is not enough: a move that
  was called off drops the newcomer from the row while it may already vote.
- A node that lacks a replica it should have starts a blank one only if the group has an owner. Otherwise two nodes that were slow to apply a split could
  each blank the child and leave it with one voter of three.

## Growth

Splitting first would put 1,536 groups on three nodes. Moving first cannot use more than 36 nodes. So a shard splits only while each of its nodes holds
fewer than 12, and moves and splits interleave. Halving stops at 1.5 shards a node or more, which leaves 4.5 to 9 replicas a node. With 2 as the bound, 100 nodes would
have had 11.5 replicas each, and Raft costs CPU per group.

`PlannerSimulation` grows three nodes at once to N; each move or split ends with probability 1/2 a round (seed 2):

| Nodes | Shards | Rounds | Replicas moved | Times the data moved | Most at once | Replicas a node | Owned a node |
|---|---|---|---|---|---|---|---|
| 4 | 12 | 8 | 9 | 0.3 | 4 | 9 | 3 |
| 6 | 12 | 10 | 18 | 0.5 | 8 | 6 | 2 |
| 24 | 48 | 29 | 56 | 1.0 | 8 | 6 | 2 |
| 100 | 192 | 51 | 236 | 1.8 | 25 | 5 to 6 | 1 to 2 |
| 1,000 | 1,536 | 70 | 2,607 | 3.7 | 250 | 4 to 5 | 1 to 2 |

Rounds grow with the logarithm of N. So does the data moved, where the least possible is just under 1: a replica that moved early is halved, and one half moves again.

A wrong guess: that splitting by size alone would end with equal shards. When a node died in mid-round the bound moved, and the random test was left with two sizes
and 5 to 9 replicas a node. Now a round of halving that has begun is finished.

## Owners

The first replica in a row should own the group. Handing a shard to any less busy neighbour stops at a slope (3, 2, 1), which at two shards a node is 50% over. `OwnerBalance`
searches for a chain of hand-overs instead, and every simulated cluster ends within one shard. A restarted node gets its shards back only after 10 s, when its code is compiled.

## What each node talks to

| Traffic | Peers a node | Rate |
|---|---|---|
| Heartbeats with generations | Those it shares a group with | One a second each |
| Control changes | One control replica | A long poll; only changed rows |
| Census | The control leader | At most 200 calls a second in all |

A tree for control changes was sketched and dropped: with five replicas, 1,000 nodes are 200 long polls each. The census keeps one connection from the control leader to every node. That is linear, on
one node, and is the next limit expected here.

## Stalls that only faults showed

- **A split blocked its own repair.** A split needs every replica, and the planner leaves a splitting shard alone, so one death in between stopped both for good. The owner now calls the
  split off, and since a split that failed may still have been logged, the shard's own slots decide what is recorded.
- **A newcomer that died held its move for ever.** Ratis looks at a staged follower only after a successful reply, or when the leader is idle. Idle tests passed; the fault test, under load, did not.
  `RaftGroupTest` has the case.
- **A newcomer deleted itself on its way in.** It was killed while catching up, its move was called off, and on its return the owner said, truly, that it was no voter. In the same instant it answered the owner, which made it the
  fourth voter, beside a dead one. With its replica deleted the shard had no quorum for good (`faults --seed 605 --count 8 --grow-to 6 --shrink-to 4`). The owner now also names those that it is still bringing in.
- **Seven voters.** Removing six nodes one request at a time moved replicas to nodes that were removed a moment later, and each change of target left its newcomer in the group. Live nodes are now
  replaced only after 2 s without a change of members, and leftovers go with the next change.

## Slow machines

A send is done when all its shards are, so the busiest owner sets the pace. On 23 virtual machines of one model with equal shares, the busiest used 94% of its core while the idlest used 36%.

The control leader turns loads into a `Slowness` for each node, and `OwnerBalance` evens out owned shards times slowness. It moves no data. The figures are in the control tables, so the planner stays a pure function.
Four mistakes, each found by running it:

- **It chased the compiler.** With a 4 s average and each measure trusted at 70%, there were about 100 hand-overs in five minutes, and the slowest alerts came in the same seconds as they did. Slower averages did not cure it.
- **It evened out nodes that had time.** On 66 nodes at 55% busy it made 100 hand-overs in 160 s, in chains of up to 12 that went round the ring and back, and p99 reached 7 s. Now a figure rises only while its own node is over 85% busy, and none is below 1,
  so nearly every neighbour can take a shard.
- **It measured an import.** The inner nodes of the catalog's tree are busy while zones load, so a benchmark began with 50 shards moved for nothing. Now only intervals with positions count.
- **It ran away on three nodes.** Where followers judge too, owning hardly changes a load, and one node ended with 10 shards of 12. Now none owns more than 1.25 times the average, rounded up.

A founded cluster is a ring, in which a shard can pass only to a neighbour. Five slow machines in a row leave one of them unrelieved, as `PlannerTest` showed. Naming racks spreads such a row out.

## A lost rack

A rack of two nodes was rebuilt after a minute, two replicas to a rack, and the status said `healthy`. The planner preferred another rack, but took any node when there was none.

Rebuilding gives a third copy, but half the shards then stop with either rack that is left. Waiting leaves two copies, and the loss of either rack stops all shards, but nothing is copied
across racks and back, which at full size is terabytes for each day of history. Racks mostly return, so it waits until an administrator removes the nodes. The rule is one bound on every choice of a node: no
more replicas of a group in a rack than the number of racks forces. Founding had broken it too, where the racks differ in size.

A move within a rack has two of four voters there for a moment. Dropping the old replica first would leave two copies for the whole transfer, and swapping in one step is
[unsafe in Ratis](elections.md#changes-of-voters). So it stays, and the status names that rack meanwhile.

## Splitting by devices

Twelve nodes start with 24 shards, which for 40M devices is 1.7M each. One thread judges a shard, and a takeover with no standby loads all its devices. So shards also halve once they have over 1M each,
which gives that fleet 48. The figure was chosen and not measured: it is three times the largest shard that has been benchmarked, and leaves `day` as it is.

A round begins only if it can end within 12 replicas a node, since a half-done round leaves unequal shards. Three or four nodes therefore never split for this reason.
The first form added up the owners' counts. Reports are up to half a second apart, so a parent could be counted beside its child, and a split cannot be undone. It now goes by the devices in a slot.
