# Episodes in flat cells

Subject: The engine's state and speed. Status: current.

## The problem

The collector took 8% of the CPU on `day` at scale 1. A histogram at scale 0.15 showed where the objects were: four devices in five are in a zone, and each had an
`Episodes` and two arrays. That is 6M objects on a node at scale 1, against 60,000 `Extras`. Rows were one `long[]` already, which the collector never looks into.

## What was chosen

Each device has a cell of 64 bytes in one array, holding its episodes in the checkpoint's own encoding. About three fit. One device at a time is decoded, into an object that is
reused. Those that do not fit stay objects. The format of checkpoints did not change, since it already had a form with a length in front, and cells are saved and loaded by copying.

The arrays stay on the heap. Off it they would have to be freed by hand each time a standby drops its engine, and an array of numbers costs the collector nothing to mark. Mapped rows that are their
own checkpoint were not built: loading a shard takes 0.15 to 0.35 s, and such rows would ship 320 bytes a device where a checkpoint has under 100.

## Numbers

`day` at scale 1 on the same three 4-core virtual machines, seed 4117, one run each. The last row is a later build with other changes too.

| Build | Young | Marking | Refinement | Anonymous memory | Positions per CPU-second |
|---|---|---|---|---|---|
| Objects | 3.0 to 3.9% | 1.7 to 2.6% | 1.8 to 2.3% | 9.2 to 9.4 GB | 268,000 |
| Cells | 1.7 to 2.5% | 0.7 to 0.9% | 0.1 to 0.2% | 8.7 to 9.4 GB | 223,000, not sustained |
| Cells, with `-XX:MinHeapFreeRatio=10 -XX:MaxHeapFreeRatio=25` | 3.9 to 5.2% | 3.3 to 4.2% | 0.2 to 0.4% | 5.6 to 5.9 GB | 227,000 |

The collector's share fell from 8% to 3%, but **no gain in the whole was shown**: the run with cells was slower. It was still catching up from its start when the measurement began, and the compiler and the network took
longer in it too, so we think that the hosts were busier. We did not repeat it. The engine alone, with both builds side by side on three seeds, gave 1.58, 1.46 and 1.71M positions per CPU-second with objects, and 1.46, 1.54 and 1.94M with cells.

## Memory

We expected devices to be most of the heap. Of 2.2 to 2.5 GB that is live, rows are 0.8 to 1.0 GB and cells 0.2 GB. The rest is byte arrays, mostly the newest history by the allocation profile. The other 4 GB of
the heap is G1's slack, and 2.7 GB lies outside it. Making G1 give the slack back meets 6 GB a node, and costs all that the cells saved, mostly in marking. CPU is the main number, so that is not the
default. It was not tried with a node down.
