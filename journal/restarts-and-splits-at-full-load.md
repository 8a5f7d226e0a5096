# Restarts, returns and splits at the full load

Subject: Replication and failover. Status: current.

## The question for a cluster

Scale 1 needs 24 cores and 100 GiB, and a smaller fleet replays less and fits the caches. On machines of 4 cores, with two generators of 8:
where do the seconds go when all three nodes are killed, and when one returns? And how late is the slowest alert while a fourth node joins and five shards split, which has never been run at this load?

## The runs

Each is one run with seed 6711, on [the earlier rig](disasters-on-three-machines.md). A Python loop took 0.9 to 1.4 s on the machines of the first pair, and 0.9 to 2.3 s on those of the second.
The second pair had the changes below that are not marked as later. Its restart also had 6 shards in place of 12, so no difference is one change's gain. Both `grow` runs began with 5.

Promises 1 to 4 held in all but the first restart. My schedule ended its nodes too soon, so it has only the phases from their logs.

| Seconds from the fault, or from the node's start | Target | Limit | First | Second |
|---|---|---|---|---|
| A new fleet's slowest alert | 5 | | | 9.2 |
| A node is killed: slowest alert | 3 | 0.75 | | 1.6 |
| It returns: slowest alert | 3 | | | 1.0 |
| It serves | | 3 | 15.5 | 12.7 |
| An heir catches up | | 1 | 13 | 6 |
| It owns its first shard; its last | 10 | 4 | 32; 46 | 27; 27 |
| All are restarted: nodes serve | | 4 | 7.6 to 10.5 | 6.8 to 9 |
| Shards have owners | | 5 | 12 to 28 | 12.6 to 19 |
| Slowest acknowledgement; slowest alert | 20 | | | 29.5; 42 |
| A fourth node joins: slowest alert | 2 | | 11.3 | 9.1 |
| A split's entry | | 0.1 | 0.8 to 4.8 | 0.2 to 0.6 on the owner, 0.4 to 2.0 on its witness, 1.8 to 4.4 on the third |
| The new node has the catalog | | | 90 | 52 |
| It owns its first shard | 120 for its share | | 129 | 72, and its share at 99 |

The return, the restart and the split all miss their targets. In the second `grow`, the 9.1 s came from the first two shards, which split at once. The later three took 2.1 to 4.0 s. Each `grow` had one full collection.

## What was changed

| Seen | Change |
|---|---|
| One slow save put off the next, so some shards had none, and took 19 s to replay | The pause after a save goes by the cheaper of the last two |
| An heir began from an old checkpoint, in cold code | The owner writes a fresh one first (`HeadStart`) |
| A split's entry wrote all positions since the run-up's checkpoint | They become a segment before it, also on the witness |
| The new node fetched a batch of the catalog only after it had applied the last | It fetches one ahead |
| Later: the witness was still writing that segment when the split came | The owner waits up to 4 s for it |
| Later: after the restart half of the acknowledgements took 23 s, and the slowest 29.5 | What queued during an outage of over 3 s leaves oldest first |

The 10 s between the slowest acknowledgement and the slowest alert have [a cause](bugs/outage-is-stood-for-twice.md), which 0.7.0 removes.

## The last build, beside 0.5.0

Build d52fccf8 had two more restarts and one `grow`, and 0.5.0 had one restart with its own generator and 12 shards. All four ran at once, each on its own machines, where the Python loop took 0.95 to 2.3 s. Promises 1 to 4 held in each.

| Seconds from the fault, or from the node's start | Target | One | Two | 0.5.0 |
|---|---|---|---|---|
| A new fleet's slowest alert | 5 | 10.7 | 9.0 | Over 50, and it never caught up |
| A node is killed: slowest alert | 3 | 2.1 | 2.9 | Already behind |
| It returns: slowest alert | 3 | 2.2 | 3.7 | Already behind |
| It serves | | 15 | 14 | 23 |
| It owns its first shard; its last | 10 | 27; 28 | 34; 34 | None in 75 |
| All are restarted: nodes serve | | 9 to 10 | 9.5 to 10.5 | 10 to 12 |
| Shards have owners | | 14 to 26 | 15 to 27 | 24 to 43 |
| Acknowledgements' p99 in the worst second; slowest alert | 20 | 37; 49 | 40; 59 | Already behind. The run's slowest alert took 274 |

**These restarts are slower than the 42 s above, and the 35 s before that.** The last owner came 7 to 8 s later than above. The cores were then over 90% busy until the backlog had gone, with 0.5 to 0.9 of a core in each optimising compiler.
I cannot say how much of that is the machines and how much the build, since no earlier build of this release ran beside it. Logging the oldest first shows no gain: the slowest acknowledgement still came over 10 s after the last owner.
In run Two the returned node lost one shard again after 13 s.

**In `grow` the slowest alert took 32 s**, against 9.1 above, and its new fleet's took 13 s. The slowest machine had two of the five shards, and was about 90% busy before the fourth node came. Its alerts were 5 s late before any split,
while three shards moved and two had their run-ups. It then took 5.1 s for its own split's entry, and 12 s for the other's. During the three later splits the new node was serving, and the slowest alert took 4.7 s.
So the wait for the witness shows no gain either. The new node had the catalog after 70 s, and its first shard after 92. This release had no full collection in any of the three.

Next, try letting a busy node's moves end before its splits begin.

## Did restarts get slower?

They did not. Builds a6e754e8 and d286aea4 took turns at `peak --faults power` at scale 1, on one machine of 32 cores, with seeds 7401 to 7403. All promises held.

| Seconds | a6e754e8 | d286aea4 |
|---|---|---|
| The slowest alert after all nodes are killed and started | 22.9, 22.7, 19.7 | 14.3, 14.7, 16.6 |
| The slowest alert while warming up | 15.7 (on a busy host), 2.2, 2.3 | 1.0, 11.5, 1.9 |

So the 49 and 59 s above come from those slower machines, and the target of 20 s is met on a fast one. The 11.5 s was on a quiet host, and is not traced. `grow` was not compared in this way.

## What did not shorten a start

[start-time.py](experiments/start-time.py) starts one node with a third of the fleet on four cores. It owns its shards after 9 s and 30 CPU-seconds: 40% in the compilers, up to 24% in clearing fresh pages, and about 20% in judging.

| Option | Seconds, twice |
|---|---|
| None | 9.2, 8.8 |
| [Fewer shards replay at once while the code is cold](experiments/disasters/cold-turns-and-early-rehearsal.patch) | 8.7, 9.6 |
| A rehearsal while the catalog opens, in the same patch | 9.3, 8.6 |

The quick compiler alone, and higher thresholds for the optimising one, gained nothing either. The cores are full, so only less work can help: compiled code that outlives the process, or a catalog that is mapped and not copied.

## Not built

| Problem | Why not |
|---|---|
| A shard with no standby fails over in 5 to 15 s | Sending it the owner's saves would take about 60 bytes a position. On these networks that is nearly what a standby costs |
| A move to a compacted catalog stops a shard, against a target of 50 ms | With 668,000 devices on four busy cores it took 40 to 64 ms to prepare and 253 to 597 ms to move ([MoveCost](experiments/MoveCost.java)). Only rebinding each device in place would reach the target, and I left that untried for its risk |
| Two shards split at once when nodes are added | `Planner` splits one at a time only for too many devices. The slow pair were also the first, in cold code, so one run does not show that turns would help. They would slow a large cluster's growth |
