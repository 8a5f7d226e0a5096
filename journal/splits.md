# A split hands its slices over

Subject: Replication and failover. Status: current.

The new shard's files have since gone [to the background](splits-in-the-background.md), and both followers catch up first.

## Problem

In release 0.5.0 a shard of 1M devices stood for 10 s while it split. Capturing it and twice writing it took 1.4 s, the parent parsed it all in 2.1 s, the election took 1.1 s, and the child parsed it all again in 3.3 s.

## What it does now

1. **The run-up** (`SplitRunUp`). The owner of a shard of 10,000 devices or more orders a checkpoint that ends a segment, and waits until every follower has it and one of them judges. It gives up after 30 s. That one and the owner then write the positions since as a segment.
2. **The split entry** (`Splitting`). Each replica cuts its history, links the segments, and writes the upper [slices](slices.md) once, as the new shard's first checkpoint. Only then does it give up those slots.
3. **The hand-over** (`Inheritance`). The new replica on the same node takes the live slices, if the old one was judging. It loads nothing.
4. **The election** (`FirstCandidacy`). The old owner stands as soon as a majority of the new replicas run.

Shards of earlier rules take the same steps but the third, and still parse their state.

[SplitTime.java](experiments/SplitTime.java) has three nodes in one JVM on four cores, under some 25,000 positions a second, with one operator and one zone. The figures of 0.5.0 are alerts, from separate processes under more load, so they are no exact comparison.
The steps were not measured one by one.

| Devices | Slowest acknowledgement | The split entry, on each replica | 0.5.0 |
|---|---|---|---|
| 1,000,000 | 0.79 s | 85 to 223 ms | 10.0 s |
| 500,000 | 0.25, 0.40 and 0.46 s | 45 to 99 ms | 4.6 and 8.8 s |
| 250,000 | 0.28 and 0.33 s | 22 to 59 ms | |

[Under the full load](restarts-and-splits-at-full-load.md) a split takes far longer.

## Options that lost

| Option | Why |
|---|---|
| A checkpoint file for each slice, which the child links | The child needs the state of the split's own entry, which must be written in any case. Links would save nothing, and sending, backups, setting aside and erasure would all have to know of several files. One file has a part for each slice instead, which can be skipped or loaded by itself |
| Writing the child's files in the background | Its devices wait for them anyway. Two followers that took the parent's next checkpoint and then lost power would never found the child, which would have no majority |

## Tests

`SplitTest` cuts the power of all three nodes at ten points among the split's syncs, with each kind of loss, and then checks every position and alert on every replica.
The order of the steps matters twice. If the slots narrowed before the files were there, the node could start the new shard blank. If the engine lost its devices before the slots narrowed, known devices would be refused as new.
