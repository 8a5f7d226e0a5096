# A circle beside a corridor was dropped from its zone
- **Found by:** the tester of files and zones, a model, as a lead.
- **How it showed:** A collection of a Point and a LineString with `radius_m` gave only the corridor, with no warning.
- **Cause:** Every point beside a line was taken for a label.
- **Fix:** In GeoJSON and WKT it becomes a corridor of no length. In KML, whose tools add such labels, it stays one.
- **Wrong guesses:** None.
- **Cost:** Importing such a file again makes a new revision.
- **Test:** `OverlookedTest.aCircleBesideACorridorIsPartOfTheZone`.
