# What one operator's zones may cost everyone

All runs were on a shared 32-core machine at a load of 50 to 190, one run each, so times are upper bounds.

## Uploads

A body of 32 MiB became a tree, then JTS geometries, then a list of zones, then stages. Now the readers count before they build (characters of properties, commas of WKT, what the XML parser reads for one event),
and each batch is encoded at once. What is left is 48 MiB of stages, reserved from the node's budget. Logging each stage as it fills would need no limit, but a request that fails on its last row would leave its
stages on every node's disk.

Shapes are checked on threads of their own. Before, a large body took the node's only parser thread from other operators' positions, and a small one ran on the only carrier of virtual threads.

JTS compares all rings and runs of edges whose boxes overlap, and cannot be interrupted. 20,000 nested squares are one case; a star or a spiral is another. So those pairs are counted first, up to 3M. Above that a sweep
line checks the shape and joins nested parts, and a shape that would need repair is refused. The sweep could serve for all valid shapes, but it orders a union's rings differently from JTS, and files imported under 0.1.0 would make new revisions.

## Deleted zones

[job-zones.py](experiments/job-zones.py) creates and deletes zones on one node with a 512 MB heap, kills it and starts it again.

| Zones created and deleted | 0.1.0: anonymous and mapped memory after the restart; CPU to serve | With the checkpoint |
|---|---|---|
| 0 | 706 and 25 MB; 5.9 s | 702 and 25 MB; 6.2 s |
| 200,000 | 761 and 45 MB; 11.2 s | 723 and 25 MB; 11.5 s |
| 2M | 1,123 and 231 MB; 19.5 s | 718 and 25 MB; 13.5 s |

Without a restart, 2M left 1,155 MB against 791 MB. The index file took 368 MB beside a journal of 207 MB. I did not find out what the 5 s that both releases add at 200,000 are.
An edit took 100 ms in every case, which is the wait for the shards to log it, so this did not reproduce the report that edits slow down.

| Option | Why not |
|---|---|
| Drop history older than some horizon | A backlog has no age limit, handles are in every checkpoint, and revision numbers are never reused |
| Separate hot and cold tables, with compaction | Rows, ids, cells and the directory would each need a second form, and look-ups a second probe |
| Keep the index in shared mapped files | Tried for 0.1.0: the kernel wrote the hash tables out again and again |
| **Save the flat index, and map the file privately over the same addresses** | Chosen. Readers notice nothing, memory is freed at once, and no page is written back |

The mapping costs huge pages, so it is used only once most revisions are history. Up to then history can double the index. Opening still checks both files, at the speed of memory and not of applying.
Edits wait only for a second pass, which rewrites the chunks whose checksums changed during the first.

## Look-ups among history

Old entries had already moved to older blocks, but a device with an old view read them all: a backlog at each position, and a silent truck at each sweep. Older blocks now have skew-binary jumps with the earliest
version and date of what they span. For the sweep that was not enough, since zones that came and went counted as touching the device. They change nothing, so from rules version 2 only the two ends count.
Skipping them only where the blocks allowed would have been wrong: replicas retire blocks at different times.

Left: one zone with a million revisions is still walked one revision at a time for a device whose view is older than them.

## Slow shapes

Tiles were compiled by the thread that judges everyone, 100,000 edges for each detailed zone. Large jobs now go to a background thread. That leaves the exact test, which for a comb reads every edge. Pricing zones by their bytes
would have slowed operators with ordinary detailed borders, so a shape's weight is the most edges that one line crosses, and counts only above 128.

The test for this found a livelock. The slowed sender timed out and sent again, each repeat paid the full price, and after eight minutes 3,000 positions had become 14,000 queued. Repeats now cost 1.

Each shard keeps every future second at which a revision takes effect, so 2M of those would be 1.5 GB over twelve shards, by arithmetic. That got a quota, not a cure.
