# An owner, a standby and a keeper

Subject: Replication and failover. Status: current.

## Problem

In 0.1.0 [both followers rested](who-evaluates.md) under strain and both judged in calm. At scale 1 that was the worst of each. A calm cluster judged and archived every
position three times, and a storm found both followers cold: takeovers took 5 to 27 s. A follower that fell behind also kept every unapplied entry on the heap, 450 to 600 MB of
them in Ratis's `TransactionManager`, and could not take the checkpoint that would have let it catch up, since only entries that it had "applied" counted as deferred.

## What a takeover may cost

An election takes up to 1.6 s, and the slowest live alert may take 3 s. That leaves about a second of work. At scale 1 a shard has 333,000 devices and 66,000 positions a second.

| Standby | Work at a takeover | Cost in calm |
|---|---|---|
| Judges every entry | The entries under way | One more judgment a position |
| Copies a checkpoint every 48 s | Loading it, and 2 s of judging | Almost none |
| Copies one every 5 s | Loading it, and 0.2 s | A checkpoint for each position of each device, which is more than judging |

These are estimates from 0.6 µs a position and 20 ns a byte of checkpoint. They say that a large fleet's standby must judge, and that a port's, with few devices and dear positions, may copy. So `Rounds` keeps one
rule of the old design, which compares the two costs, and loses those on strain, relief, waking and lag. It now looks only at costs, and never at how busy the node is.

## Decisions

| Question | Choice | Why not the other |
|---|---|---|
| Where does lag live? | Ratis is told that an entry is applied as soon as it is committed and synced. A thread of ours reads it back from the log | Applying on Ratis's thread is what kept the entries on the heap. Deferring is now only a position that does not move, and a jump is the same code for a keeper and for a slow standby |
| How does a follower learn its role? | A message, repeated until its report agrees | In the log, a role would be replayed stale at each restart, and an idle shard would need entries to change it. No alert depends on a role, so it need not be agreed |
| Who is the standby? | The first follower in the placement that is there | Letting each owner pick the least busy follower makes all pick the same one. With the placement, a returning node first becomes the standby of its old shards, and the hand-over finds it warm, with no code for that case |
| Should a keeper hold back from elections? | No. If it wins it hands over, which takes a few messages | It has the longest log whenever the owner died between its two sends, and then the standby cannot win. Holding back would put a whole time-out on the worst case. The old rule that did so is gone |
| A standby while a node is down? | None | It could not be elected. Survivors judge 6 shards of 12, where they would judge all 12 |
| May a keeper skip a split? | No: the entry is flagged, and it loads its engine for it | With a node down there is no standby, and the new shard would have had one founder for ever |
| Who writes checkpoints? | The owner alone | The standby would pay for a second capture and a second coding of the history |

## A standby that trails

Judging is the largest cost, so I measured the estimates above. [TakeoverCost](experiments/TakeoverCost.java) has one shard of 333,000 devices, four passes on a busy machine:

| Step | ms |
|---|---|
| Hashing every device | 31 to 51 |
| Capturing and writing 36 MB | 99 to 341 |
| Loading it | 139 to 716, mostly under 350 |
| Judging 20 s | 531 to 919 |

Loading was a third of my guess. That suggested a way between judging and copying: put off the newest second of work, judge only what goes beyond it, and skip the rest when the checkpoint comes. The owner knows what each entry cost,
and sends the standby a mark. I expected 0.3 to 0.4 µs less for each position.

`day` at scale 1, seed 1522, on the same three 4-core virtual machines, one run each, with a node killed after 192 s. The trailing standby was allowed 0.9 s of work.

| | It trails | It judges all |
|---|---|---|
| Cores in use, from 60 to 190 s | 4.2, with a profiler on for 70 s of that | 3.6 |
| Entries applied in 90 s, on all nodes | 13,579 | 14,159 |
| From the kill to the last new owner | 3.7 s, of which 0.7 to 2.4 s catching up | 1.0 s |
| p99 of the alerts in the 10 s of the kill | 4.6 s | 1.35 s; the slowest took 2.2 s |
| Promises 1 to 4 | Not checked | Held |

An earlier run that trailed took 0.9 to 1.4 s to catch up, and its slowest alert was 4.7 s late. The machines' speeds vary too much to conclude that trailing costs CPU, but it saved none. A round was over 4 s of work there, so
the standby skipped little, and paid for a load, for reading the log back from disk, and for an engine's worth of garbage. And a takeover took twice as long as the same entries had taken the owner.

So the allowance is now smaller on few cores, and a standby rests only if it is five times the load. **At scale 1 the standby judges everything, on any machine.** On a fast one I estimate that trailing would save 0.1 µs and add over a
second to a failover; I had no quiet machine to measure that on. Trailing stays for smaller shards, where it replaces a switch between two modes, and a wait for late checkpoints, by one bound.

## A slow node

In the first run at scale 1, one machine was four times slower than another. It spent half its time standing by, and the cluster took 170 s to catch up with its cold start. A follower that is overloaded and much slower than the other now becomes the keeper. With that,
and [fewer checkpoints](history-once.md), the next two runs took 40 s and 30 s. But the machines were more even by then, so that proves little.

## A keeper's vote must be its own

The first version shipped each checkpoint once the standby's digest agreed. But the digest took in only 8 devices an entry, which at scale 1 is each device once an hour. Damage to the owner's state would have been copied to the keeper
long before it showed, and the two would then have outvoted the sound standby. Now the entry before a checkpoint has both judges hash every device. For that, every checkpoint had to follow a logged command, so the owner now also decides when
a segment ends, which the history used to do by itself.

A test under load then found a vote that never ended. The keeper had begun from an older checkpoint of a wrong owner than the standby, so all three differed. In that case the followers now start over from the owner's state.

The check is still weaker than in 0.1.0's calm, where three replicas judged. The [manual](../docs/internals/replication.md#catching-a-wrong-replica) has the gaps.

## Moves under overload

The planner makes no move for balance while any node is overloaded. Taken literally, that has two traps. A cluster that is simply too small could never use the nodes added to cure it, so the wait ends after three minutes. And after a cold
start the first two nodes up own everything, and are overloaded because the third owns nothing. So a shard is still handed back to a node that owns at least two fewer, if it has run for two minutes or started with the others.

## What I got wrong

- An elected replica could hand over only once in 3 s, lest two pass a shard back and forth. A keeper that had done so at the founding then served cold at a kill 2 s later. The guard is now shorter than an election.
- A segment that retention cut stayed on the owner's disk alone until the next checkpoint, since followers no longer cut their own. Its positions were safe in the logs, but a test that damages a follower's segments found too few.
- I expected fewer constants. These classes had 26, and had 28 before trailing and sparing added more. What went is the feedback: strain no longer switches followers between judging and resting.
