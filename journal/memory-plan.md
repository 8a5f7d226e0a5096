# One plan of a node's memory

Subject: Waits and overload. Status: current.

## The problem

The budget gave devices 40 to 67% of the heap, and requests up to 20%. Eighteen other parts each chose a share of their own. Those that stay come to 71%, and those that pass to 50%.
Each limit was sound alone, and no run had filled them all. But at three times its load a node had 4.0 to 5.3 GB live of 5.7, with 2.3 to 3.0 counted, and the next engine that it loaded ended it.

## Options

These were weighed by their sums. Only the last was built.

| Option | Verdict |
|---|---|
| Fixed shares that add up | With the caches as they are, devices would get nothing. With a third of each, every node would have short segments and few tiles, though few nodes are ever full |
| Charge every part to the budget | Eighteen counts, each of which can be wrong as [that of held runs was](bugs/held-runs-are-counted-too-low.md). It would still miss what nobody has thought of |
| Go by the live heap alone | It is known only after a marking, cannot say whose the memory is, and does not see the engines that a failover will bring |
| **Counts say who is refused. The live heap shrinks the large caches, and is the last guard** | Chosen. Nothing changes for a node under 70% |

At their least, the parts that yield take 8% and the fixed ones 7%. With a full budget that is 90% of a large heap, as `HeapPlanTest` checks.
The parts that pass, such as credit, sinks' pages and Kafka's batches, have no room of their own in that sum. Only the marks guard against several of them filling beside a full budget.

## Measuring the live heap

What a collection leaves in use is no measure under G1, which lets old garbage grow to about 70% of the heap before it marks. `LiveHeap` takes the least over a whole round of marking, so it lags by a round and does not cry wolf.

A node that refuses everything allocates little, and would keep a high figure for many minutes. `System.gc()` is concurrent here, and a new marking drops the regions that the last one chose to free. So such a node makes garbage until a collection comes, once a second. It asks for a round only after 20 s without one, as other collectors need.

## On real processes

Each was run once, on a shared machine.

| Load | Release 0.6.0 | With the plan |
|---|---|---|
| Three nodes of 1 GB at 82% of the budget. A fourth joins, shards split, a backup is taken, and one node is killed and returns with 256 MB | That node runs out of heap within 10 s. Known devices are refused | It owns one shard, keeps the rest without engines, and has 150 MB in use. No known device is refused |
| 50,000 devices send shuffled backlogs to three nodes of 700 MB, and one is killed | Not run | They are refused at 171 MB counted, with 230 MB live. They are heard again 34 s after the load has stopped |
| One node of 440 MB is started on 560,000 devices, which is three times its budget, and they report at full speed | Not run | It refuses at 90% live, and does not die |

In that last run the node at first stayed just over the mark, for a minute with nothing to do. Its open segments were at their least size, so nothing ended them. A node at the last mark now ends them all.
That alone changed nothing: a heap dump showed 23 MB of written segments, which only the next entry would have let go. It now does that too, and then took positions in every ten seconds of the load. It is still close to the end: it had 29 full collections, and up to 436 MB in use.

## What is not reserved

- A compaction, or the halving of a slice, goes ahead alone if it does not fit, since every replica must do it at the same entry. The first copies one shard, and so does the second at the upgrade from 0.5.0.
- An elected replica loads its engine whatever is free. Only standbys make way for it.
- Held positions that fall back to the heap on a full disk, and the copies of a shard's notes, are seen only by the live heap.
