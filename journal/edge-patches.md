# Patches: the edges near a place, in place of its zones

Subject: Zones and the catalog. Status: current.

## Problem

On the peers' `port` files the engine took about 3 µs a position. A truck in motion crosses 13.5 edges a step and has 17
exit margins to test, and each margin read a whole shape. A step also gathered some 40 revisions from the tiles at each
end, only to cancel most of them ([hot-cells.md](hot-cells.md)).

## What we built

A patch lists every edge within reach of one 45 m square, cut off at its box and turned so that the inside is on the left.

- **A step is its crossings.** Each edge that it crosses counts +1 or -1 for its zone. Zones that cover both ends are never
  named, so there is nothing to cancel. The arithmetic is exact in 32 bits, and only cut ends are rounded, by under a
  centimetre. An end of the step that close to a line sends that zone to the exact test: about 0.08 zones a step.
- **Margins are measured to the same edges**, all of a device's at once. Within 5 cm of the limit the shape decides.
- **The reach follows demand**, from 20 m to 68 m. We had assumed margins of 15 m, but the filter's noise makes them 26 m on average,
  so a patch settles at a reach of 36 m and 220 edges.
- Patches are a cache beside the tiles, which still answer for first positions, long steps, steps into another cell, circles and corridors.

The cost is a second structure of about 600 lines, and a flag in each shape that says which side is inside.

## What we tried

The machine's load was 40 to 130. Each build had its own class loader in one JVM, and they took turns pass by pass. A figure is the
median ratio of thread CPU time to the build before any of this, over 11 to 21 passes, and moves by about 0.05 between JVMs.
Every build gave the same checksum of all 1,570,092 decoded alerts, and of the 281,798 of the simulator's `port`.

| Build | Ratio |
|---|---|
| Episodes in 8 bytes, no patches | 0.99 |
| [First patches](experiments/patch-scan-all.patch): scan all edges for a step, one margin at a time | 0.79 to 0.95 in separate JVMs on a quiet machine, and no better under `bench --engine` |
| An 8 by 8 grid of bit masks picks the edges near a step; margins in stages, side by side | 0.84, 0.86 |
| Read a patch's lines when it is used, and not for the whole batch beforehand | 0.77 |
| The same, and read the device's pairs before the look-up | 0.85; later 0.81 against 0.77 |
| A dense table of lingers, a cheaper digest, and ids copied by words | 0.72, 0.81 |
| Let a patch reach over its cell's border, and read it before its box | 0.77 against 0.81 |
| [A dense table of ids and "still governs"](experiments/cards.patch), in place of rows and records | 0.73 against 0.72, so it is out |

On the simulator's port trucks, the fourth and fifth rows gave 0.90 and 0.87.

## Wrong guesses

**Scanning 120 edges takes 70 ns.** There were 220, and they took 570 ns. We hoped for vector instructions, but did not look at
the code. The Vector API would do it, but is an incubator module that prints a warning from every command.

**The port fits the cache.** A pointer chase takes 6 ns within 512 KB and 140 to 160 ns from 16 MB, and at 4 MB is often no better,
so only the core's own 1 MB counts. A moving step reads about 125 lines, 50 of them its patch, and a line costs about 15 ns even
when the reads overlap. That is why a design with a fraction of the tests gained a quarter, and why reading ahead for 512 positions lost.

**A search with no branches is quick.** Alone, its eight loads wait for each other, and the mispredicted branch after it keeps the next search
from starting. Seventeen of them level by level overlap.

## What is left

No method has over 7% of the time. Patches are 28% with their margins, open episodes 15%, and ids and rows 15%. A step into
another cell, 4% of steps, still compares two whole lists. Circles have no place in a patch, so a port of circles gains nothing.

## How we know it is right

`PatchTest` holds steps, margins and clearances to the exact tests among tangled polygons on a coarse lattice, where steps start on edges and
pass through vertices. It fails on 7 or 8 of 8 seeds if the doubt at an edge, the margin's tolerance, the clearance or the check for
a zone that the patch does not know is taken out.
