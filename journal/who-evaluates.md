# Followers rest on a busy shard

Subject: Replication and failover. Status: superseded by [fixed-roles](fixed-roles.md).

## Problem

Judging is the largest cost, and it was paid three times. In a profile of `day`, the engine was 37% of a node's CPU and the history 15%. In `port` they are nearly all of it.
With every replica judging, the main number stood at twice Flink + Kafka on `day` and 7 times in the port, against targets of 5 and 20, and the profile was flat. By
arithmetic, even halving every part would not have got there.

## First try: measured, and wrongly rejected

[owner-only.patch](experiments/owner-only.patch), against the commit "Log one entry per shard every 100 ms, all shards together", has followers
skip the engine. The owner puts each entry's alerts into the next entry, and all replicas store them and archive the positions. It cannot fail over.

| `bench day --scale 0.1 --rate 800000` | Every replica | Owner only |
|---|---|---|
| Positions per CPU-second | 145,000 to 163,000, by collector | 219,000 and 241,000 |
| Median latency | 110 to 115 ms | 199 ms, since an alert waits for a second entry |

I rejected it on an estimate: a new owner would have 8 s of log to judge, and checkpoints frequent enough to get under 3 s would eat the saving. Three things were wrong with that.

- **Alerts need not go through the log.** They are a function of it, so the owner can serve them at once, and a successor computes the same ones. That removes the added latency, and lets followers skip the history too.
- **The choice need not be made once.** Copying a checkpoint costs more than judging on a quiet shard, and less on a busy one. The owner can measure both and choose for each shard as it goes.
- **The estimate took the checkpoint's cost as fixed.** Nobody had tried to make it cheap, since it was rare. Once it counted, the port's went from 17 MB to 7 MB and from 160 ms to 70 ms.

## The design

The owner works in rounds, and marks each entry as one that followers may defer. They still sync and acknowledge it, so durability is as before. At the end of a round the owner cuts the history, takes a
checkpoint and offers it to the followers, which drop the entries that it covers. It reuses the path by which a replica that is far behind gets a checkpoint and its segments.

Deferring is never needed for correctness. A follower that is elected, asked a question, sent an unmarked entry, short of memory or two checkpoints behind simply applies what it put off, which is the old design.

| Considered | Why not |
|---|---|
| One follower judges, one rests | Keeps the quickest failover, but saves half as much, and the resting one can win the election by a longer log |
| The owner ships changed rows | Nearly every row changes in 5 s, so that is a checkpoint every 5 s |
| The owner ships its look-ups as hints | Saves a third of the engine on `day`, and nothing of the history |
| Followers hold deferred entries in memory | Built first (24266d0), for fear that Ratis would evict each log segment while it was being read back. At full scale the entries lived just long enough to fill the old generation, so they are now [read back from the log](full-scale.md#the-heap) |
| Checkpoints with the archive's head left open | Loading one codes every row again, during the failover. Cutting it instead gives short tracks, so a round must hold 8 positions a device, and [the archive was rebuilt](position-archive.md) for that |

## Both, measured

One build (3a6619b), `--rest never` against `--rest auto`, alternately on a quiet machine, on the comparison's files with seed 5101. Both clusters of a row ran side by side.

| | Every replica judges | Followers rest |
|---|---|---|
| `day` at 2,000,000/s, per CPU-second | 202,058, 209,108, 206,598 | 348,383, 354,384, 340,172 |
| Its p99, ms | 551, 283, 397 | 220, 273, 255 |
| `port` at 300,000/s, per CPU-second | 28,311, 32,688, 33,300 | 34,049, 33,261, 32,786 |

In that build the port gained nothing, and neither side kept up reliably. It gained once [its checkpoints were cheap](hot-cells.md). [Performance](../docs/reference/targets.md) has the final code, and the failover.

## What it costs

A new owner first loads a checkpoint and judges up to a round. On the `day` files at 800,000/s that took 0.6 to 0.7 s. At full scale on slow machines it once took 25 s, so there
followers [rest only under strain](full-scale.md).

Digests are compared only in the rounds that followers judge, one in 16. An owner that keeps computing wrongly is still outvoted, but what it logged meanwhile stays, and one slip in
an unchecked round is never seen. Checking each round is the old design, and `--rest never` keeps it.

## What I got wrong this time

The first rule had followers rest only while rounds ended within 4 s of work. At full scale on slow machines they never did, so the more a cluster struggled, the more work it
gave itself. Followers now also rest whenever a shard is under strain.
