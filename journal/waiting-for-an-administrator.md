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
| `disks` | A node starts while a voter is down, unless that fell silent before a neighbour which has stayed up | Every group of that voter: with three nodes, everything | When that voter returns, also with an empty disk. A failover involves no start, so it is no slower |
| `keys` | The control group is overridden, and there is any key | All requests with operators' keys, positions too. It counts as our outage, so waits are lengthened and no `silent` is due | Never. The administrator is already at the terminal, and the override prints the command |
| `erasures` | A lone founder rejoins with an erasure that the cluster cannot repeat | That operator's reads, and the admin key's reads of all operators. Positions and sinks go on | Once the same erasure has been ordered and done |
| `apart` | A cluster that one node founded has grown, and a working cluster with a member at that address calls | All positions of the second cluster. Reads go on, so that it can be exported | Never |
| `clock` | The clocks are further from the noted time than an eighth of the shorter age, within 5 to 60 minutes | No request. History outstays its age by the length of the leap or stop | Within about 5 s of most trackers reporting the nodes' time, or when the clocks are set back |
| `archive` | Every node has a new address or disk, or has booted with no serial number to go by | No request. Expired objects stay, and erasures are hidden but not `done` | If one member stayed where it was |

A lone node with a damaged journal has no status to show, so it names the file and exits.

## What went wrong on the way

The stricter wait for a disk deadlocked with the rescue of a second cluster. The two sound nodes waited for the wiped one, which gives way only to a cluster that works. A node of another cluster at a member's address now counts as that member's disk being gone, as a new node there already did. `RolledBackIT` found it, and no unit test had.

## The one switch

`--same-serials` is off because it makes deletions wait after each power cut. The first version trusted any serial number. A second reader objected that this left the default unsafe, since a virtual disk's `serial` is often a label that every copy shares. Now only a `wwid` counts, and the switch is for platforms that copy even those.
