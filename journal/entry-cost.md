# What an entry costs: batch interval, shard count and the collector

Subject: The data path's speed. Status: current.

## Problem

The budget for the whole cluster is 2 µs of CPU a position, or 1.6 cores at 800,000 positions/s. The first cluster used 2.9 cores
to carry 40,000 positions/s. So most of the cost was per entry, not per position.

## Replication alone

[LogCost](experiments/LogCost.java) runs three nodes in one JVM with mutual TLS, fsync and a machine that does nothing. 12 groups, on a
32-core virtual machine that was busy with other work, so compare within a block only. Single runs, side by side.

| Transport and settings | Entries | CPU an entry, all three replicas | Commit p99 |
|---|---|---|---|
| Ratis's gRPC | 60 KB every 50 ms | 7.9 ms | 54 ms |
| Ours, under a profiler | The same | 7.9 ms | 25 ms |
| | | | |
| Ratis's gRPC | 120 KB every 100 ms | 10.2 ms | 71 ms |
| Ours | The same | 9.2 ms | 37 ms |
| | | | |
| Ours, as above | 120 KB every 100 ms | 9.6 ms | 26 ms |
| No Ratis metrics; followers append on the network thread | | 8.8 ms | 29 ms |
| Also: all groups log at the same instant | | 7.5 ms | 51 ms |
| Also: no preallocation, which Ratis does by writing zeros | | 6.7 ms | 31 ms |

We had guessed 1 ms an entry, and that gRPC was the expensive part. Both were wrong. The profile is flat: an entry wakes about twenty
threads, each with cold caches, and code that runs 240 times a second takes minutes to reach the optimising compiler. No one place is
worth fixing, so what counts is how many entries there are, and whether they share wake-ups.

## Interval and shard count

`waypost bench day --scale 0.1 --rate 800000 --warm-up 35s --duration 25s`, each cluster and its load on 10 cores of an otherwise idle
32-core AMD EPYC, three at a time. Two runs each. "Cold" means that the cluster had not caught up with its cold start by the end of the warm-up, so
it broke promise 5 and has no figure.

| Shards | Interval | Collector | Positions per CPU-second | p50 | p99 |
|---|---|---|---|---|---|
| 12 | 50 ms | G1 | 150,000; cold | 66 ms | 225 ms |
| 12 | 100 ms | G1 | 149,000; cold | 114 ms | 1,143 ms |
| 12 | 200 ms | G1 | 171,000; cold | 167 ms | 515 ms |
| 6 | 100 ms | G1 | 167,000; 176,000 | 106; 112 ms | 307; 407 ms |
| 24 | 100 ms | G1 | cold; cold | | |
| 12 | 100 ms | Parallel | 145,000; cold | 115 ms | 1,839 ms |
| 12 | 100 ms | ZGC | 163,000; cold | 110 ms | 222 ms |
| 12 | 100 ms | G1, no huge pages or initial heap | cold; cold | | |

The runs are few, and the tail of the cold start is in most of the p99s. They show only that halving the entries is worth about a
seventh, and that no collector is far ahead. We took 100 ms, which leaves room under the 250 ms target where 200 ms does not.
Twelve shards stay, because one shard is one thread and a new cluster should fill larger machines without splitting. `--initial-shards 6`
is cheaper on small ones. G1 stays because its compressed references matter in an 8 GB heap. ZGC's p99 deserves a trial at full scale, which it has not had.

A fixed 100 ms would hold a client that sends one request after another to ten a second. So an entry that waited for its turn, and still
holds one batch, earns eight more turns.

## The cold start

The real finding of those runs was the word "cold". For 20 to 30 s a new cluster judged about 100,000 positions/s, then 2 million. The more shards, the worse:
every shard's thread was running unoptimised code, the compiler's two threads got their small share of the cores, and heartbeats were late
enough to cost up to 110 extra changes of owner. Now a node applies at most as many entries at once as it has cores, owners first.

That did not cure it at full scale, where the first 4 million positions also each locate a new device among 20 million zones. Lowering the
shard threads' priority was rejected without a trial, since threads inherit it and only root can raise it again. A synthetic warm-up at
start is the next thing to try.
