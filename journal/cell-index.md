# The cell index: a hashed grid, with tiles only where it is crowded

Subject: Zones and the catalog. Status: current.

## Problem

Two workloads pull apart. On an ordinary day there are 20M small zones, a position is in less than one, and the cost is
memory. In the port a truck is in hundreds of zones, everything fits a few megabytes, and the cost is tests.

Earlier trials showed that a quadtree with interior cells and clipped edges beats S2ShapeIndex 17 times in the port but only
3.7 times on an ordinary day. They had no margins, circles, edits or versions.

## What we built

- **A hashed grid for everything**, in four sizes. A cell's address follows from the position alone, with no walk from a
  root, so a batch can fetch all its cells at once. An edit touches a few dozen cells at most.
- **Tiles on demand for crowded cells.** A tile splits once searching it has cost about what compiling its children
  would, so the tree is fine only where devices go. Compiling tiles for every cell was worse on an ordinary day: 4.0 µs
  against 2.2 µs, and 13 µs cold (`catalog-storage.md`).
- **Bands, not clipped edges.** A tile keeps two parallel lines that hold a zone's edge: 16 bytes, the same for a polygon,
  a circle or a corridor. Outside the band the answer is known. Inside it the one exact test decides, so the index has no
  second predicate that could disagree with the first.
- **No state per device.** The engine passes both ends of a step and gets the zones that differ. A remembered leaf would
  have saved a descent, but would have had to survive edits, evictions and checkpoints.

## Wrong guesses

**A cache miss costs 100 ns.** Here it costs 270 to 450 ns if it waits for another, and under 20 ns if it does not. The first
version took 1.5 µs a look-up, and its look-ahead missed the revision's row, the cell that the step came from, and large zones.
Now each stage is a loop over the batch: slots, cells, shapes and rows, and tile trees walked side by side.

**Large zones are few, so they are free.** Every device of an operator with a town-sized zone searched it at each
look-up. A second clearance, for large zones only, lasts for kilometres. Their cells are now scanned directly unless a
shape has over about 500 vertices: the exact distance to the edge reaches farther than a tile's border.

Those two changes and huge pages took an ordinary day from 241 to 176 ns a position at 1M zones, on a busy machine and with
a fix to the benchmark's own misses in between, so only the direction is certain.

**Crowded means many entries.** With a threshold of 96 entries, a port of 500 zones cost as much as one of 5,000, 1.3 µs a
position: its cells were short, but nearly every entry needed an exact test. Counting the area of the boxes too took it to 0.32 µs.

## Cost against overlap

`waypost bench port --catalog --scale 0.1 --port-zones N`: the index alone, three runs on an otherwise idle 32-core EPYC
virtual machine, beside other runs of this benchmark.

| Zones | Edges crossed a position | ns a position | ns an edge | Cold | After 100,000 edits among 2M zones, cold |
|---|---|---|---|---|---|
| 500 | 0.33 | 319 (283 to 323) | 970 | 493 | 800 |
| 5,000 | 2.92 | 1,624 (1,539 to 2,130) | 560 | 2,716 | 6,844 |
| 50,000 | 29.3 | 7,103 (6,976 to 7,511) | 240 | 16,190 | 45,793 |

The last row is from the commit before the threshold changed, on a host where 5,000 zones took 1,334 ns (1,283 to 1,371).
A hundred times the overlap costs 22 times as much. In this workload edges crossed rise with overlap, so the table cannot
separate the two; by construction, a zone that covers both ends' common tile is never read.

## What is left

- Zones added to a crowded cell are scanned directly until they are a sixteenth of it, and then its tree starts again.
  That is the last column. Adding them to the existing tiles would remove it.
- Bands cannot answer the exit margin, since the nearest edge may be in another tile. Where edges are dense,
  [patches](edge-patches.md) now answer it, and most steps.

## How we know it is right

`ZoneProbeTest` holds every kind of question to testing every revision of every zone, on new seeds, at scales from metres to
continents, at the poles and the antimeridian, for past views, and with caches from empty to thrashing. It caught a lost
crossing flag within a minute of a rewrite of the leaf search.
