# How the zone index and journal are laid out

Subject: Zones and the catalog. Status: current.

The manual held this description, which only a maintainer needs. The choices and their numbers are in [cell-index.md](cell-index.md), [hot-cells.md](hot-cells.md),
[edge-patches.md](edge-patches.md) and [catalog-storage.md](catalog-storage.md).

## The index

The code is in module `geo`; start at `search.ZoneProbe`. Its packages depend one way: `memory`, `shape`, `zone`, `grid`, `tile`, `search`.

1. **Cells.** A hash table maps an operator and a square of the map to a list of revisions with their boxes. Squares are
   1.5 km, 23 km, 370 km or 6,000 km from south to north, and a zone is listed at the finest size at which it touches at
   most 42. An edit only appends to those lists, so readers take no lock and any past version can be searched.
2. **Tiles.** A crowded cell is compiled into a quadtree, deeper where devices go. A zone that covers a tile is listed
   once and never tested. An edge that passes through is reduced to a band between two lines, which settles most points
   with two multiplications. A step compares only the tiles below the last one that holds both its ends.
3. **Patches.** Where edges are dense and devices keep coming, a square of 45 m gets a list of all the edges within 20 to
   68 m of it. A step is then the edges that it crosses, and exit margins are measured to the same edges. Circles,
   corridors, long steps and anything within centimetres of an edge go to the tiles or the exact tests.
4. **Exact tests.** Each shape carries a tree of boxes over its edges, so its size hardly matters.

Tiles and patches that would take over a few milliseconds are compiled in the background, by operators in turn, and searches go on without them
meanwhile. An operator with thousands of zones in one cell, or with shapes that one line crosses thousands of times, pays for them in its [share of work](../docs/internals/flow.md#work).

A look-up also returns a distance within which no edge lies, and the engine skips the index until the device has used
it up. Cells, tiles, patches and that distance only save work: no alert depends on them.

## The journal

Each node holds the whole catalog as one checksummed journal, `zones.journal`, and tests zones where they lie in a copy of it in memory, which damage to the file cannot reach.
A journal that outgrows a fifth of the machine's memory is mapped instead. Each zone is then checked whenever it is used, or read from a checked copy on the heap if it takes over 16 KiB,
and whatever needs a damaged one waits for a good copy from another node.
A running node reads the file through at 10 MB a second, and replaces a damaged record from memory or from another node. At a start, a damaged journal is cut back to its last good record, and the rest comes from other nodes.

The index is saved to `zones.index` once it has grown by a sixteenth and edits have slowed. A node that starts checks both files, loads the index and
applies the rest of the journal. The index file is only a cache: it is rebuilt if it is missing or damaged, and is not written on a nearly full disk.

## The dates of edits

An edit is never dated before the last, unless that is over a minute ahead of the cluster's clock. Then an extra version first sets the catalog's time back.
Each node compares its clock with those of the catalog's replicas once a second, and reads go by theirs if its own is over 2 s out.
A node that has only ever heard two clocks of three, over 2 s apart, answers edits with 503 until the third answers.
