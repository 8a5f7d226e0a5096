# A polygon that needs repair gets a new revision at random when it is imported again
- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** Eight imports of one file with a ring that crosses itself made five revisions. 0.2.0 made one. A zone across the antimeridian that 0.2.0 had stored got one more after the upgrade.
- **Cause:** The repair took its faces from JTS's `Polygonizer`, whose order and ring starts depend on the identities of objects. Shapes were compared vertex by vertex.
- **Fix:** `Lobes` puts the faces in a fixed form and order. An edit compares shapes whatever the start and order of their rings (`Shape.normalized`).
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `ShapeTest.aRepairAlwaysGivesTheSameVertices` and `RepeatedImportTest.whereRingsStartAndInWhatOrderTheyComeMakesNoRevision`, which fail without the fix. Both scripts are right afterwards.
