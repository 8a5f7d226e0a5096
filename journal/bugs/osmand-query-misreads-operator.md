# The operator in OsmAnd's form was not read
- **Found by:** the tester of the clients and connectors, a model.
- **How it showed:** With the admin key, a fix that was posted as a form with `operator=acme` was saved for `default`. In the URL the same parameter was obeyed.
- **Cause:** Only the URL was searched for the operator.
- **Fix:** The form counts as the URL does. With an operator's own key both are still passed over, since a tracker means its mobile network.
- **Wrong guesses:** The first fix let a tracker's own `operator` overrule the one in its URL, as its tester, a model, showed.
- **Cost:** None.
- **Test:** `OsmAndTest.aFormNamesItsOperatorAsAUrlDoes`, which fails without the fix.
