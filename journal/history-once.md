# History is coded once, and merged without coding it again

Subject: History and backups. Status: current.

## Problem

At scale 1 the history took 1.27 µs of a position's 5.5: each of three replicas hashed, sorted and coded every row. A shard also made two files at each cut and never merged them, 755 on a node for 195M positions, and each checkpoint
listed and each restart opened them all.

## Coding once

The owner codes a segment, and followers fetch it with the checkpoint that follows. Until then the rows are in every replica's log, which a replica trims only once it holds that checkpoint and its segments. So a position is on as many disks as before.

The standby must still be able to serve the newest positions the moment that it is elected.

| For the standby | Outcome |
|---|---|
| Keep dealing rows into bins, and only skip the coding | Built first. 35 to 45 ns a position, in 32 KiB arrays that live for 48 s. Copying survivors was the largest single item in a profile of the cold start |
| Hold nothing, and read the log again when elected | Not built. Reads would wait for it just when the node is busiest |
| Copy each entry's rows whole into large blocks (chosen) | 3 ns. A block is just under one G1 region, so the collector never copies it |

[ArchiveCost](experiments/ArchiveCost.java) gives one shard 3.2M rows of 333,000 devices. These are the best and worst of six passes in one run, in ns of the thread's CPU a position, on a machine at a load of 90. The files are the same byte for byte, at 6.71 B a position.

| | Append | Sort and code |
|---|---|---|
| Bins | 33 to 51 | 135 to 219 |
| Blocks, and a radix sort of addresses | 2 to 3 | 147 to 173 |

I expected the second to halve the owner's cost too. It did not: what it saves in copying it spends on fetching each row from memory again, 25 ns even with the misses overlapped. Division by constants and a bit writer without branches were within the noise.
Grouping by the engine's device numbers would save the hash, about 10 ns, and tie the store to the engine, so I left it. The gain is that one replica pays and not three.

On a 4-core machine at scale 1, the threads that code, write, receive and install were 16% of a node in the first run. A third of that was a mistake. A slow node reached its limit of work between checkpoints long before a segment was full, so it wrote the unfinished
segment again and again, and both followers decoded it each time. A checkpoint now finishes any segment of a million positions, and the limit grows with the time that the last one took.

## Merging

| Option | Outcome |
|---|---|
| Segments of 64 MiB to begin with | 9.6M rows, or 330 MB of heap for each shard, on two nodes |
| Merge by decoding and coding again | Longer tracks, so smaller files, but more CPU than coding once has saved |
| Concatenate the pages, with an index of the parts (chosen) | A copy of 7 B a position. Readers' places name a part, so they stay valid |

A merge is not in the log. My first design logged it, so that all replicas would agree, and then had to say what a standby does when its copy of a part is damaged. As built, the owner repacks the manifest of a checkpoint that it is writing, and
a follower adopts whatever a checkpoint lists. It makes the same pack from its own files if it can, and otherwise fetches it. A merge that fails changes nothing.

Packs fight retention, which drops whole files. One that covered a month would outlive a retention of a day that was set later. So packs are bounded by the retention in force, and taken apart when it shrinks.

A checkpoint still grows with history, by about 35 bytes for each 64 MiB, and a restart still looks at each file's size.
