# How long a node with an old or empty disk must wait

Subject: Membership and upgrades. Status: superseded by [waiting-for-an-administrator](waiting-for-an-administrator.md).

## Problem

Such a node must catch up before it votes or answers. But a snapshot looks like a disk after a power cut, and a wiped disk like a new one. Two scripts lost acknowledged positions in these ways. The options were compared by reasoning, and only the chosen ones were built.

## An old disk

| Option | Verdict |
|---|---|
| After any restart, hear every voter before voting | The only rule that catches every snapshot. But while one node is dead, every restart of another would stop the cluster until an administrator came |
| Wait only if the logs differ | B may have had every entry of the snapshot, on a quiet shard |
| Wait unless C outlived A | It would spare more clusters, but miss a snapshot that was taken after stopping the nodes in turn |
| Wait if the disk shows that C ran on with A after B's last word | Chosen for 0.5.0, so that two nodes recovered from a power cut. It missed the likeliest snapshot, that of a stopped cluster |
| Wait unless the disk shows that A had stopped hearing C before B did | It missed a snapshot from after the nodes were stopped in turn |
| **The same, but only if B has stayed up** | Chosen. Any single failure, and a power cut from which all return, still recover by themselves |

Nodes that lose power together differ by up to two generations, since a node raises and tells its generation on separate threads. The wait also ends if a new node answers at A's address: A's disk is then gone, and waiting could bring nothing back.

## An empty disk

| Option | Verdict |
|---|---|
| Never found with a given secret and no `--join` | It breaks the many local programs that start a lone node with a fixed secret. And whoever then writes the node's own address into `--join` has the bug again |
| Only rescue the second cluster's data | Readers would get empty answers meanwhile, and trackers a 401 |
| **Refuse off the loopback, and rescue wherever a node may found alone** | Chosen |

The second cluster gives way only to a node that is current in some group. Otherwise one forgotten folder, started by mistake, would end a cluster that was founded anew on purpose.
Its control rows are not written again, because a retention or an erasure that was meant for an empty cluster could delete the first one's history.
