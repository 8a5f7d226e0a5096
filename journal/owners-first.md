# Owners get the cores

Subject: Replication and failover. Status: current.

## Problem

In 0.5.0 a node's return did more harm than its death. Two nodes carried `day` at scale 1, and once the third was back all three fell minutes behind.
Its return made both survivors load and replay four standbys each, while they still owned six shards. It loaded eight engines itself with cold code, and under overload it was given no shard for 120 s.

## The question for a cluster

Scale 1 needs 24 cores and 100 GiB, and a smaller fleet has a shorter replay and fits the caches. On three machines of 4 cores and two generators of 8:
how late is the slowest alert through a kill, a freeze, a restart of all nodes and a new fleet's first minute, before and after each change, and where does the time go?
And with a kill in the storm, how long does that take to drain, how late are live alerts, and is there a full collection?

[The runs](disasters-on-three-machines.md) have the answers.

## The rule

Each owner says what it wants of a follower: keeper, standby, heir or witness. The follower's node decides when, in `Admission`, since only it sees all twelve wishes and its own cores.
An owner repeats its order until the follower judges, so declining needs no message. A shard is handed only to a follower that judges it in step. That one test replaces two waits for a node's age and a comparison of owned shards.

| Question | Choice | Why not the other |
|---|---|---|
| Who decides? | The follower's node | Twelve owners that each see a calm follower all start at once |
| What is short of CPU? | Positions wait, and the cores that the node may use are 85% busy | Lateness alone would drop standbys for a slow disk, just when they are needed. The JVM's load is of the whole host, also for a pinned node |
| Do warm standbys stay in a storm? | Yes, unless live positions have waited for 10 s | Without them a takeover took 5 to 15 s |
| And on a cold node? | They go after 1.5 s | They double the cost of the dearest code. They also warm it, but the owners do that as well |
| A former owner? | It counts as a new standby | Otherwise giving a shard away frees no core |
| What stops flapping? | A standby begins only after 2 s of calm and if its measured share fits. Each try in vain doubles the pause, up to 10 minutes | A gap between two thresholds of load is not enough: on one core a standby is a quarter of the node |
| A node that is always over 90% busy, and never late? | It tries a standby after 30 s of calm all the same | Its shards would fail over slowly for ever |
| Moves under overload? | They go on. Only splits wait | A new node is the cure |
| A slow node's shard with no standby? | It stays | Falling silent would stop it for longer than it is late |

`RolesSimulation` runs the real `Roles` and `Admission` on an injected clock, with positions as a fluid. `AdmissionTest` holds them to a return at 75% of the cores, a storm, a cold start, and an hour of each of seven steady loads.
`ReturningNodeIT` has a return under overload on real processes, and waits for the standbys afterwards. It was not run on the old build.

## Loops by which lateness made a node slower

| Loop | Seen | Cure |
|---|---|---|
| Shards that were late fall due for checkpoints together | Four at once in cold code cut a node from 12 to 2 MB a second for 15 s, with judging on half a core | `CheckpointTurns`: one at a time for four cores, and none for up to 30 s while live positions are late |
| A standby that is left behind loads each new checkpoint, and never catches up | The returned node of the old build judged on 1.7 cores for 40 s and owned nothing | It is dropped |
| The collector cannot meet a pause of 50 ms, so it shrinks the young generation to 5%. More then survives, and it marks without a break | 0.3 to 0.7 cores a node | A goal of 100 ms |
| Slowness was not measured while any node was overloaded | By reading: one slow machine barred its own relief for three minutes | See below |

## An heir's head start

In a storm a cold heir replayed for 32 s, and caught up only when a checkpoint happened to come. Now its owner writes one for it, once, if it is still 12 s behind after 3 s. In the next storm it took 17 s, though other changes had made replay faster too.

## Moving owners by lateness

A node's report now has the share of the last seconds for which its shards kept positions waiting. If that is over a half while the median node's is under a fifth, its figure of slowness rises by a quarter at least, whatever its cores show.
Nothing moves while most nodes are late, or for a node that owns more than its placement says. Figures used to stay for ever in a calm cluster. One trial left three nodes with 5, 5 and 2 shards, and a kill then put 8 on one survivor. So a figure now falls again after ten calm minutes.
`PlannerTest` has one slow machine among 24. It has not been run on 24 machines.

## What I got wrong

- I expected the simulation to show the old collapse at 75% of the cores. With followers that obey at once, its slowest wait is only 1.3 s against 1.1. It has no collector, no checkpoints and no network, and the collapse is made of those too. It shows the gain in a storm.
- I wrote its tests for a first shard within 10 s. The model needs 14 to 18 s, as a cold replay hardly gains on the load. Real nodes took 12 s from opening their replicas, and 17 s in a storm, so that target is missed.
- The first pause grew fourfold, and a former owner's dropping restarted it. So two nodes of three went on without standbys for 40 s after they had caught up.
- A second fault soon after the first is slow, which is the rule's price. A freeze 55 s after a return, in a cluster that was still behind, stopped its shards for 5 to 15 s.

## Goodput

I ran `bench day --overload 1.5,10` twice on three nodes of one core, with the generator on a fourth. Neither run settles the target of 90%.

| Stages | Saved a second at 1.5 times; at 10 times | A second operator's p99 | Elections | Acknowledgements' p99 afterwards |
|---|---|---|---|---|
| 40 s | 362,000; 332,000 | 0.7 s; 25 s | 0; 2 | 0.6 s; 10 s |
| 30 s, from colder nodes | 120,000; 286,000 | 0.7 s; 4.9 s | 0; 0 | 0.3 s; 7.4 s |

The rate did not halve, and the first run's is 92%. But the nodes were still warming, builds shared their cores during parts of both runs at 10 times, and I stopped both before their alerts were checked.
The senders' queues took 80 to 100 s to drain. The two seeds of `OverloadSimulationTest` that miss their limits were not worked on.
[The cluster that did not settle](bugs/starved-cluster-does-not-settle.md) did not recur: runs B and C and both storms settled after their overloads.
