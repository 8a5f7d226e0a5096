# Exact geometry, the same on every CPU

Subject: Zones and the catalog. Status: current.

## Problem

Three replicas and `replay` must agree on every alert, so a test of one point against one shape may not depend on the
CPU, the JIT or the index. Strict mode must also match JTS and GEOS.

## Choices

**Integers for polygons.** Vertices and positions are both whole units of 1e-7 degrees. The side of a line is then one
exact product: twice a triangle's area is at most 6.5e18, which fits a `long`. There is no filter-and-fall-back predicate
to get wrong. Rounding moves an edge by under a centimetre; Warsaw's 14,027 strict transitions still come out exactly.

**Our own distances, with GeographicLib as the oracle.** GeographicLib calls `Math.sin` and its kin, which may differ in
the last bit between platforms. `Ground` uses a plane at the middle latitude up to 0.1 degrees, with a polynomial cosine,
and beyond that a chord bent to the local curvature through `StrictMath`. Random tests hold it to 1 cm up to 100 km and
1e-5 up to 2,000 km. That is why a radius stops at 2,000 km.

**Edges are straight on the map but distances are on the ground**, so the nearest point of an edge has no closed form.
A local plane finds it for short distances, and a golden-section search once meridians converge noticeably.

**The index inside the shape.** Runs of 31 edges sit under a tree of boxes, in preorder, as in tg's "natural" index.
A shape of any size is tested where it lies, with nothing to build or cache. An ordinary zone's whole record averages 102 bytes.

**Repair** is JTS's `GeometryFixer`. We distrusted it after the reports of `buffer(0)` dropping lobes, and test it against
the winding number on random scribbles. It has not failed.

## The antimeridian cannot always be read

An edge from 170 to -170 is 340 degrees by RFC 7946 and 20 degrees by its author. We take the short way, with exceptions
for what real files hold: Antarctica's edge along the pole, and boxes from -180 to 180. An edge from -130 to 60 could mean
either, so it gets a warning.

## Two ways for one zone to stall everyone

Both were found by reading the code, not by a failure.

- 100,000 vertices in random order cross about a billion times, and a repair makes a vertex of each crossing. Crossings
  are now counted first, and the count stops at 5,000: refusal takes 0.16 s. We did not cap the work for valid shapes,
  since the limit promises to take them. A valid ring of 100,000 long spikes is still slow for JTS to check.
- A 100 km margin round a detailed outline put every edge in the search window, each with its golden-section search.
  One vertex a run now gives a distance to beat, and the triangle inequality rules out most runs.
