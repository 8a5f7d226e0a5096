# Waiting for an administrator

Subject: Membership and upgrades. Status: current.

## Problem

Several known bugs had one shape. Two situations left a node the same evidence, the node assumed the harmless one, and in the other it lost data or gave a wrong answer. Each had been closed as "no fix is possible", which was true only of a node that must decide alone.

## Options

| Option | Verdict |
|---|---|
| Guess, and list the bug | What 0.5.0 did |
| End each wait with `cluster override --confirm` | That command also bars nodes and gives up data in any group that has no quorum. Nobody should have to run it to say that a clock is right |
| Keep every wait in a control table | The wait for a disk stops the control group too |
| **Each node reports its `Doubts`, and `cluster confirm NAME` goes to the nodes that reported one** | Chosen. It needs no quorum. A wait that must outlive a node keeps its own state in a control table |

The wait for a disk is worked out by the `Survey`, since one node cannot tell whether its abstention stops a group. Otherwise a lone survivor would be offered a command that cannot help it.

## What each wait costs

| Wait | Begins | Holds back | Ends by itself |
|---|---|---|---|
| `disks` | A node starts while a voter is down | Every group of that voter: with three nodes, everything | When that voter returns, also with an empty disk. A failover involves no start, so it is no slower. In a larger cluster the wait cannot begin once the dead node's replicas have been rebuilt |
| `keys` | The control group is overridden, and there is any key | All requests with operators' keys, positions too. It counts as our outage, so waits are lengthened and no `silent` is due | Never. The administrator is already at the terminal, and the override prints the command |
| `erasures` | A lone founder rejoins with an erasure that the cluster cannot repeat | That operator's reads, and the admin key's reads of all operators. Positions and sinks go on | Once the same erasure has been ordered and done |
| `apart` | A cluster that one node founded has grown, and a working cluster with a member at that address calls | All positions of the second cluster. Reads go on, so that it can be exported | Never |
| `clock` | The clocks are further from the noted time than an eighth of the shorter age, within 5 to 60 minutes | No request. History outstays its age by the length of the leap or stop | Within about 5 s of most trackers reporting the nodes' time, or when the clocks are set back |
| `history` | A lone or restored node has a file of 0.3.0 that no other copy shows to be whole | Nothing | Never |
| `archive` | Every node has a new address or disk, or has booted with no serial number to go by | No request. Expired objects stay, and erasures are hidden but not `done` | If one member stayed where it was |

A lone node with a damaged journal has no status to show, so it names the file and exits. It is down until someone brings a sound copy or a backup. The refusals of requests cost [little](refusing-mistakes.md).

## A restart beside a dead node

At first, C went on without an absent A if B had stayed up, and had heard C for longer than A had. But B may have been frozen or cut off while A came back, took positions with C and left again. If C then starts from a snapshot of before that, B and C hold the same as after a plain restart. The options were compared by reasoning.

| Option | Verdict |
|---|---|
| B counts only if it heard C up to the generation on C's disk | It misses a snapshot from within three seconds of the cut, such as one from a clean stop |
| And only if B has not been paused | A node that is cut off cannot tell that from the others being down |
| C takes up with a long-absent A only once B knows, or after a minute, so that a shorter silence of C proves its disk | Sound, and quick restarts would need nobody. But a node that dies just as another returns would stop its shards for that minute, and Raft's appends would need a gate as its votes have |
| **No node speaks for another** | Chosen. It is the only one with no window, and `Witnesses` lost a third of its lines |

The price is real: with one of three nodes dead, a restart of a second stops the cluster until the first returns or an administrator confirms. That is a second failure, and the cluster had no quorum during it anyway. Promise 1 holds while a majority of disks survives, so the guess was not ours to make.

## What went wrong on the way

The stricter wait for a disk deadlocked with the rescue of a second cluster. The two sound nodes waited for the wiped one, which gives way only to a cluster that works. A node of another cluster at a member's address now counts as that member's disk being gone, as a new node there already did. `RolledBackIT` found it, and no unit test had.

## The one switch

`--same-serials` is off because it makes deletions wait after each power cut. The first version trusted any serial number. A second reader objected that this left the default unsafe, since a virtual disk's `serial` is often a label that every copy shares. Now only a `wwid` counts, and the switch is for platforms that copy even those.
