# A standby writes the devices of a checkpoint itself

Subject: Replication and failover. Status: current.

## Problem

At scale 1, with standbys that judge, Raft's messages came to 73 bytes a position. About half are the log. The rest are checkpoints of about 58 MB, sent to both followers every 48 s.
But a standby that has judged the round holds that very state. Standbys judge across racks, where [hand-offs](hand-offs.md) are off because a cloud charges for each byte.

## Options

Only the last was built. The others' figures are estimates for scale 1.

| Option | Bytes saved a position | Why not |
|---|---|---|
| Rounds twice as long | 18 | A restart of all nodes replays twice as much, and it already misses its target |
| The keeper gets every second checkpoint | 9 | The same, for a keeper that is elected |
| The standby writes a whole checkpoint, and codes its own segments | 28 | Coding costs 270 ns a position, and the replicas' files would differ |
| **The standby writes only the devices** | Up to 18 | |

## The design

The standby captures its engine at each entry that needs a checkpoint, and says so when that checkpoint is offered. The owner then sends the file's head and its checksum. The standby puts its own bytes between them, and verifies the file
as it would any other. If that fails, the owner sends all of it. So nothing depends on the two engines being packed alike.

Until the state had [one form](state-in-one-form.md), a mismatch was not taken for a wrong replica, since one may have spilled what the other holds in memory. The capture is held by a soft reference, as the memory budget has no room for it.

## Measured

One run of `day` at scale 0.04 on one shard, which is half a shard of scale 1, with `--rest never`, on a very busy machine. Every promise held.

| From 30 to 220 s | |
|---|---|
| Checkpoints that matched | 3 of 3 |
| Raft's bytes a position to the keeper, which the standby used to get too | 30.2 |
| To the standby | 17.7 |
| The standby's CPU for capturing and packing, from about 75 samples | 30 ns a position |

That is 12.6 bytes less. Sending them cost an estimated 30 ns, so for CPU it is about even. It was not run at scale 1. The target of 48 bytes is still missed: with segments, we estimate 75 to 80 there.
