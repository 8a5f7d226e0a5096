# A long OsmAnd batch was read without its key's `--ignore-operator`
- **Found by:** the tester of the clients and connectors, a model.
- **How it showed:** A batch of over 32 MiB with `"operator": "Vodafone"` was answered 200, and none of its 110,000 fixes was saved. No release had this bug.
- **Cause:** `TrackerApi` made the options for a long batch apart from the others. That did no harm until [the JSON's operator was read](osmand-json-ignores-operator.md).
- **Fix:** Both get their options from one method.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `OsmAndTest.aLongBatchIsReadWithTheOptionsOfItsKey`, which fails without the fix.
