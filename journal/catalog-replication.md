# The catalog group orders records, and every node keeps them

Subject: Zones and the catalog. Status: current.

## Problem

Every node needs every zone: 20M of them, about 2 GB as records, at up to 1,000 nodes. Edits need one order, because a shard's
log names a catalog version and each replica must mean the same zones by it. A Raft group gives the order, but its usual way to
bring a replica up to date, sending the whole state as a snapshot, would be a second 2 GB copy on three nodes and no help to
the other 997.

## Options

| Option | For | Against |
|---|---|---|
| Every node is a listener of the group | No code of ours | The leader sends everything to every node, and holds a connection to each. Joining is a configuration change |
| Zones in each shard's own log | No second group to wait for | Each zone is logged 12 times on three nodes, and thousands of times on a large cluster |
| The group only numbers records; nodes copy numbered records from one another (chosen) | One copy a node. A committed record never changes, so any node that has it is as good a source as the leader | The group's checkpoint no longer holds the data, so it needs a guard |

These were compared by reasoning; only the last was built.

## The guard

A checkpoint of the group is a version number and the recent request ids. Without more, a replica could install one, count as
up to date, and hold none of the records; two such replicas and one lost disk would lose acknowledged edits. So writing a
checkpoint waits until the node's own copy is synced that far, and so does loading one. A replica whose copy was damaged stays
out of the group until it has fetched the records again. `CatalogTest` deletes a copy beneath a checkpoint.

## Details that turned out to matter

- Ratis may log a retried request twice. "Saving an unchanged zone makes no revision" does not cover that: a repeat that lands after
  someone else's edit would undo it. Each entry has a random id, and the group remembers the last 100,000.
- After a restore from backup, or an override, nodes hold records that the group has never heard of. The first idea was to
  compare the record with the one already held at that version, but replicas hold different amounts, so they would have
  numbered it differently. Instead the entry carries its sender's version, and the group skips to it.
- Nodes pull along a tree with eight children each, which is four hops at 1,000 nodes. A parent that is alive but cut off from the
  root answers "nothing new" for ever, so each idle second a node also asks one of three fixed others. Random others would
  have opened a connection to every node in time.
- An edit's time decides which positions are backlog. Taken from one node whose clock is an hour fast, it would leave the old
  shape in force for an hour. It is the median of the replicas' clocks, and the earlier of two, since too early only means that
  some backlog meets the new shape.
