# An OsmAnd URL with a last semicolon, or one before an odd name, got 200 and saved nothing
- **Found by:** the tester of the ways in, a model.
- **How it showed:** `...;timestamp=1799145665;`, `;batt-level=80`, `;io.239=1` and `;charging` each made the fix malformed. Release 0.2.0 saved them.
- **Cause:** [The earlier fix](again-osmand-semicolon-url-drops-fixes.md) split only before a plain name and `=`, so the rest stayed in the value before it.
- **Fix:** Every semicolon joins parameters, but for one within an id that is followed by text with no `=`.
- **Wrong guesses:** None.
- **Cost:** `id=van;charging` is still the device `van;charging`, as `id=depot;7` has to be.
- **Test:** `OsmAndQueryTest.aSemicolonOutsideAnIdJoinsParameters`, which fails without the fix.
