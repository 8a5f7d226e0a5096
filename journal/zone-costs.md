# What one operator's zones may cost everyone

Subject: Zones and the catalog. Status: current.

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

The first trigger was one quiet second. A large import pauses that long between requests, so it could write the whole index again at each sixteenth of growth. I found that by reading the code after 20M zones
took 275 s to load, against 174 s at a commit with the same trigger, so it may not be the whole cause. The table above was measured with that trigger. It is now eight calm seconds, or a doubling if most revisions are history.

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

## On three nodes

`ZoneAbuseIT`: three nodes pinned to one core each, with the quick compiler only, beside an operator with 24 devices. No node died, then or after a restart.

| Abuse | Outcome | The other operator's p99 |
|---|---|---|
| A 31 MB property, column or CDATA; 8M vertices; 2.7M properties (512 MB heaps) | Refused in 0.2 to 0.8 s | 26 to 388 ms, of 6 to 20 alerts each |
| 1.9M circles; four such at once | Refused after 10 s, which is not quick | 191 ms; 181 ms |
| 600,000 circles; 20,000 nested parts | Saved | 161 ms; 43 ms |
| 100,000 vertices over and over: a smooth ring; a zigzag | Refused at a quota lowered to 60 MB | 159 ms; 63 ms |
| 2M job zones | Serving 12 s after a restart, against 6 s after 200,000. An edit took 107 ms against 102 | 197 ms at worst |
| Ever more dates | Refused | 311 ms |
| 1,800 positions among 10 stars of 100,000 vertices | Judged in about 20 s | 199 ms |
| 3,000 positions among 30 such stars | Judged in about 8 minutes | 126 ms |

The test first had a quota of 400 MB and a zigzag ring. Each save took over 2 s, and I stopped it at 193 MB after nine minutes, with all nodes up. So the default of 4 GiB has never been reached.
The restart after 2M job zones is still twice as slow there, although one node alone was flat. I did not find out why.

## At 20M zones

`waypost bench day --catalog --scale 1 --slice 0/40`: 20M zones, one run of each release on four cores of an EPYC virtual machine, with the files in the page cache.

| | 0.2.0 | 0.1.0 |
|---|---|---|
| Bytes a zone | 215 | 211, and 4 on the heap |
| Parsing, summed over threads; storing | 251 s; 38 s | 211 s; 35 s |
| Reopening | 1.0 s from the checkpoint, which takes 1.8 s to write; 14 s without it | 15 s |
| Index time a position | 139 ns | 146 ns |
| A zone of 100,000 vertices: saving; a look-up near it | 48 ms; 1.3 µs | 47 ms; 1.9 µs |
