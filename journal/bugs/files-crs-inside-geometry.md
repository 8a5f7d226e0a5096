# A `crs` inside a geometry was ignored
- **Found by:** the tester of files and zones, a model, as a lead.
- **How it showed:** Coordinates in metres that happened to be small were read as degrees. PostGIS writes its `crs` there.
- **Cause:** Only Features and collections were checked.
- **Fix:** The same check runs for every geometry, also in a CSV cell, and makes that zone a bad one.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `OverlookedTest.aGeometrysOwnCrsIsChecked`.
