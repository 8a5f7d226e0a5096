# Catalog storage: a mapped journal, not tiles from RocksDB

Subject: Zones and the catalog. Status: current.

## Problem

Each node needs every revision of 20M zones, at 300 bytes a zone, loaded in 5 minutes and back 30 s after a restart. A node
of 4 GiB must work too. Any past version must be readable, since a restarted replica replays its log and a backlog meets
the shapes of its own time.

## Options

1. **Immutable mapped segments**, merged in the background. Not built: every look-up would search several segments, and
   merges would have to keep old versions.
2. **Zones in RocksDB, keyed by cell, compiled into heap tiles on first use.** Built: `experiments/StoredTiles.java`.
3. **The replicated log itself, mapped**, with append-only cell lists that point into it. Built, and kept.

2M zones in random order, 400,000 devices, one look-up for each position, one run each on a shared machine at a load of
about 45 on 32 cores. All five found the same 11,285,990 hits.

| | Load | Open | Disk a zone | First position | After a minute | Heap a zone |
|---|---|---|---|---|---|---|
| RocksDB, tiles on demand | 28.1 s | 0.02 s | 199 B | 13.0 µs | 1.5 µs | 120 B |
| Journal, index in mapped files | 6.4 s | 2.7 s | 102 B | 3.0 µs | 2.5 µs | 0 |
| Journal, index in memory | 5.7 s | 2.9 s | 102 B | 2.7 µs | 2.2 µs | 0 |
| The same, with look-ahead | 5.4 s | 2.8 s | 102 B | 2.1 µs | 1.8 µs | 0 |
| Journal, every cell compiled into tiles | 4.8 s | 3.5 s | 102 B | 13.3 µs | 4.0 µs | 78 B |

RocksDB wins two columns. It opens at once, and a warm tile is quicker, partly because its shapes lie next to its boxes
and partly because that side does less: it knows no versions and computes no clearance. The clearance is dear here, but it
lets the product skip four positions in five.

It loses on what a user would feel. A cold node pays 13 µs for each device's first position, which for 4M devices is 50
CPU-seconds on the threads that apply the log, just when a restarted node is catching up. Its heap was still growing after
a minute. Loading 20M zones would take most of the 5 minutes before any parsing. And it is a second store to keep in step
with the log through crashes.

The price of our choice is that opening is linear in the journal, which never shrinks. If that comes to matter, the next
step is to checkpoint the index: it is flat, and holds no pointers.

## Where the index lives

We first put it in mapped scratch files, so that a small node could page it. Two things argued for plain memory. Every
edit dirties a page, which the kernel writes back to the disk that Raft is waiting on. And on this virtual machine page size
matters (`experiments/MissCost.java`, 1 GiB read at random):

| | Each read waits for the last | Reads overlap |
|---|---|---|
| Memory, 4 KiB pages | 450 ns | 19 ns |
| Memory, huge pages | 266 ns | 15 ns |
| File, written 64 KiB at a time | 422 ns | 51 ns |
| File, written 2 MiB at a time | 312 ns | 16 ns |

So the index takes huge pages up to a fifth of the machine's memory, and moves to files beyond that. The journal is
extended by aligned writes of 2 MiB, which recent kernels cache as huge pages. Mapped files are told not to read ahead.

## Versions without copies

We expected to need a persistent tree, with a root for each version. Append-only lists made that unnecessary. A cell lists
every revision that ever touched it, geometry is searched with no thought of versions, and only the few hits are asked
"do you govern this view?". An edit appends a few entries and publishes one number. Superseded entries move to an older block
once they are half of a cell, and only old views read that.

## At full size

`waypost bench day --catalog --scale 1 --slice 0/8`, three runs on an otherwise idle 32-core EPYC virtual machine:
211 bytes a zone (103 of journal, 108 of index), 131 to 134 s of parsing summed over four threads, 21 to 24 s of storing,
and 11 to 14 s to open with the journal in the page cache. The zones came town by town. In random order, opening took
1.4 µs a zone in the table above, which would be 29 s.

## Restarting on four cores

On a 4-core virtual machine, opening took 21 s when it was idle and 39 to 41 s after a run. The difference is page faults: that host takes back whatever its guest frees, and a quarter of
the profile was the kernel clearing fresh pages. The rest split evenly between naming zones (decoding ids, the table of ids) and listing them in cells.

I weighed the checkpoint of the index that is mentioned above, and did not build it. It is 2 GB to write, edits must stop meanwhile or the writer must copy pages, and it is a second state to keep true.
Listing needs nothing that naming does not give first, so the two halves now run on two threads, one version apart, and naming no longer makes strings. The node then served 13 s after its start when idle,
and 17 to 31 s after it under load, by the speed of its machine. Catching its shards up took until 51 to 78 s. Opening is still linear: at 1,000 edits a second the journal gains 20M revisions in under six hours, and nothing compacts it.

## A node of 4 GiB

The first try, on one core with 20M zones, had not opened its catalog after 200 s. The budget of memory went to whichever regions asked first, so the two hash tables landed in mapped files. Their
pages were dirty again as soon as the kernel had written them, and it wrote 1.2 to 1.9 GB a second. Tables now have a budget of their own, regions that will not fit start in files, and a restore no longer builds
an index only to throw it away. The same restore then took 45 s in all, and a restart takes 31 to 32 s.

With a fiftieth of the fleet (`--slice 0/50 --by-owner`), it judged 16,000 positions/s on a quarter of its core, at a p99 of 152 ms, with 0.72 wrong visits per 10,000. Its first 45 s were far behind, while 80,000 devices
each read their first zones from the disk.

## Where each part lives

These details of 0.4.0 go with [the manual](../docs/concepts/zones.md).

| Part | Lives in | Bound |
|---|---|---|
| Journal | Disk, and memory outside the Java heap | Grows with every revision, until it is [compacted](../docs/operating/retention.md#old-zones). Beyond a fifth of the machine's memory it is in the page cache only |
| Index | Memory outside the Java heap | A fifth of the machine's memory; the rest goes to mapped temporary files beside the journal. Its two hash tables stay in memory unless one is over a tenth |
| Index, once over half of all revisions are deleted or replaced | `zones.index` and page cache | Only the pages that are used or edited are in memory |
| Tiles and patches | Java heap | An eighth of the heap; the least recently used are dropped |
