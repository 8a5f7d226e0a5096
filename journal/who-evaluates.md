# Every replica evaluates

## Problem

Judging is the largest cost, and it is paid three times. In a profile of `day`, the engine was 38 to 43% of a node's CPU and the history 10%.
If only the owner judged, two thirds of the engine's share would go.

## Both, measured

[owner-only.patch](experiments/owner-only.patch), against the commit "Log one entry per shard every 100 ms, all shards together", has followers
skip the engine. The owner puts each entry's alerts into the next entry, and all replicas store them from there. It does not send the owner's
checkpoints to the followers, as a real version must, so it flatters that side. It cannot fail over.

`waypost bench day --scale 0.1 --rate 800000`, as in [entry-cost.md](entry-cost.md), with 12 shards and 100 ms:

| | Every replica | Owner only |
|---|---|---|
| Positions per CPU-second | 145,000 to 163,000, by collector | 219,000 and 241,000 |
| Median latency | 110 to 115 ms | 199 ms, since an alert waits for a second entry |
| Slowest alert of the cold start | 28 to 39 s | 7 and 16 s |
| A new owner must | Apply an entry or two | Load a checkpoint and judge the log since, in code that it has never run |
| A replica that computes wrongly | Is outvoted | Is believed |

So it is worth about half as much again. The failover is what it costs. At full scale a shard's checkpoint is 44 MB and up to 80 s old, and judging
that much log takes about 8 s of one core when the code is warm. That is an estimate from the cost of applying, not a measured failover. To get under 3 s, checkpoints
would have to be written and sent every 10 s or so, and at about 1 s each they would eat the saving.

## Decision

Every replica evaluates. The 3 s failover and the digest check are promises, and the CPU figure is a target. A hot standby plus one
replica that only stores would keep the failover and half the saving, but needs both mechanisms and loses the majority for digests. It was not built.
