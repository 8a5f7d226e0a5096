# A repaired shape with an edge of over 180 degrees reads back as another shape
- **Found by:** the tester of files and zones, a model.
- **How it showed:** `zones import` of a band round the Earth and a region that overlaps it stored only a small box.
- **Cause:** The union left an edge of 200 degrees. It was written as it was, and read back as going the short way.
- **Fix:** `Antimeridian.unambiguous` puts a vertex into each edge that would be misread, when a shape is made and when one is exported. So shapes that 0.2.0 stored export rightly too.
- **Wrong guesses:** None.
- **Cost:** A repaired shape that is imported again may get one new revision.
- **Test:** `ShapeTest.aRepairedShapeCoversWhatItsRingsEncloseAndReadsBackTheSame`, which fails without the fix.
