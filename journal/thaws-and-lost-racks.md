# The slowest alerts of a thaw and of a lost rack

Subject: Replication and failover. Status: current.

## Problem

[A thaw](disasters-of-0.6.0.md#not-traced) made alerts 15 s late in one run of three, against a target of 3. [A lost rack](platform-at-full-size.md#twenty-minutes-at-five-sixths) made under 1% of them up to 18 s late in one run of two, against 5.
The logs of neither were kept.

## The 18 s

The run with 18 s had lost a generator five minutes before the cut, and the run with 4.6 s had not. A shard remembers a sender for 15 minutes, and while a node is out of reach, waits stand for every sender that it does not hear from. That lasts 15 s, and 3 s of grace follow.

[gone-senders.sh](experiments/disasters/gone-senders.sh) tries that on three nodes at scale 0.02. It plays one fleet twice, and freezes a node from second 30 to 55 of each run. These are the slowest alerts that were due in each second, in seconds.

| Second | 30 | 32 | 36 | 40 | 44 | 48 | 51 |
|---|---|---|---|---|---|---|---|
| All known senders are there | 5.2 | 6.3 | 2.4 | 0.3 | 0.2 | 0.3 | 0.2 |
| The first run's senders have gone | 1.4 | 16.3 | 15.2 | 11.1 | 7.3 | 3.3 | 0.3 |

The second row is what the platform showed: the typical alert was on time, and the late ones all came at about one moment. The first run had cold nodes and shared its cores with tests, hence its slow failover.

| Option | Verdict |
|---|---|
| Do not wait for a sender that was silent before the failure | No. It may have woken, and be stuck at the missing node with the very position that is awaited. Our failure would then make that position late |
| Have senders say that they are closing | Not built. It needs a change to the protocol, and would help after a planned stop, but not after a crash like this one |
| **Keep the rule, and say it in the manual** | `WaitClockTest.aGatewayThatHasGoneIsWaitedForInAnOutageUntilItIsForgotten` holds both halves |

## A slow node as standby

A later run of `platform` lost no generator, and had no such 18 s. Its healthy shards' slowest alerts took 5 to 6 s, but the slowest of all took 63.
One node's host took 5.6 of its 8 cores. It was known to be slow and owned no shard, but still stood by for four, so the lost rack gave it two.

An owner spares a slow standby only if that is overloaded, which a node that owns nothing never reports. So I changed `StandbyBalance`, and tried it in `PlannerTest` with twelve nodes, 48 shards and one node that is five times as slow.

| Rule | Shards that it stands by for |
|---|---|
| Like numbers for all | 4 |
| Each standby counts times its node's slowness | 3 |
| The same, with the work that a node has anyway, as in `OwnerBalance` | 2 |
| **None on a node that is slow and owns no shard** | 0 |

I had expected the weights to be enough. But a node's figure stops rising once it owns nothing, and was only 1.96 here. Nothing changes in a cluster with no such node.

That test shows the placement, and not the seconds gained. The slow node was also the only other voter of ten more shards, and no placement of standbys helps those.

## The thaw

In the slow run, a survivor whose cores were 88% busy began to stand by for a fourth shard just as the node thawed. I guessed that this trial was the cause, since it comes with the thawed node's catching up, and loading an engine cannot be broken off.

I froze one of three nodes three times at scale 0.1. Each had one core, and half of one survivor's core was taken from it. These are the slowest alerts, in seconds. They were not checked.

| | First | Second | Third |
|---|---|---|---|
| The freeze | 4.3 | 2.1 | 1.5 |
| The thaw | 2.1 | 0.6 | 0.7 |
| The slowed node began a standby at the thaw | 9 s later | Yes | Yes |

So the trial alone does no harm at this size. `AdmissionTest` shows none either, where two nodes barely carry the load. An engine at scale 1 is ten times as large, so the guess is not refuted.
The change that I had in mind was to try a standby with no room only 30 s after it was first asked for. I did not make it, since it slows a second failover, and nothing shows a gain. **The cause is still unknown.**

Seed 6612 was then run once more at scale 1, on three other machines, with build 11fc75de. Its slowest alerts took 1.2 s for the kill, 0.9 for the return, 3.0 for the freeze and 2.5 for the thaw, and its promises held.
That build has no change that is aimed at the thaw, so this makes one slow thaw in four, and shows no cure.
