# An OsmAnd fix with `batt=80%` or `operator=` in its URL was refused for ever
- **Found by:** the tester of the clients and connectors, a model.
- **How it showed:** The first got 400 and the second 403. As a form both were saved.
- **Cause:** The router and the gate each decoded the query strictly, before the protocol's own reader saw it. The gate also took the mobile network for one of our operators.
- **Fix:** A tracker's key is matched by a wildcard, for which the router leaves the query alone. The gate reads that query only for the admin key, and leniently.
- **Wrong guesses:** None.
- **Cost:** A tracker whose URL names another operator than its key's is saved for the key's, where it got 403.
- **Test:** `OsmAndTest.whateverElseTheUrlCarriesTheFixIsSaved`, which fails without the fix.
