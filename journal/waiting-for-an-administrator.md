# Waiting for an administrator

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
| `disks` | A node starts while a voter is down that heard it until about its stop, or later | Every group of that voter: with three nodes, everything | When that voter returns, also with an empty disk. A failover involves no start, so it is no slower |
