# Device ids from programs and URLs are garbled, cut or trimmed
- **Found by:** the tester of the ways in, a model.
- **How it showed:** `Müller` became `MÃ¼ller`, `depot;7` became `depot`, and `"van-7 "` lost its blank.
- **Cause:** Queries were read as Latin-1 and split at semicolons, and every value was trimmed.
- **Fix:** `QueryText` reads a query's bytes as UTF-8, for the API and OsmAnd alike. `PositionBuilder` trims ids only in files.
- **Wrong guesses:** None.
- **Cost:** A device that 0.2.0 stored under a changed id goes on as a new device under its true one.
- **Test:** `MisreadTest.aProgramsIdKeepsItsBlanks`; also `OsmAndQueryTest`, which fails without the fix.
