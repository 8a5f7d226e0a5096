# A ring that retraces its own edges is rounded to a 100 m grid, or to nothing
- **Found by:** the tester of files and zones, a model.
- **How it showed:** 4 of 45,000 random tangles lost a lobe, with the warning "keeping every lobe".
- **Cause:** JTS's `GeometryFixer` buffers by zero, and falls back to coarser grids after a topology error.
- **Fix:** `Lobes` nodes the ring on whole units, and keeps each face whose winding number is not zero.
- **Wrong guesses:** The faces were first joined by `CoverageUnion`. That gave rings that touch themselves, which did not read back the same.
- **Cost:** A repaired shape that is imported again may get one new revision. A ring that needs over 50M tests of edges is refused.
- **Test:** `ShapeTest.aTangleOnAGridKeepsAllThatItWindsRound`, against `Path2D`. It fails without the fix, and passes on 40,000 tangles.
