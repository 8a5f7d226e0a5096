# After an upgrade, `replay` of what 0.2.0 had logged gave other alerts
- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** Of 463 alerts of 200 noisy trucks, 26 had other ids and 225 differed in other fields. The `replay` of 0.2.0 matched the log.
- **Cause:** `replay` always used the newest rules.
- **Fix:** In an export that has the column `cluster_time`, the rows before the first that has a value there are judged by the rules of 0.2.0. What stays open: history does not tell the rows of 0.1.0 from those of 0.2.0, and an export that 0.2.0 made is judged by the newest rules, like any other file.
- **Wrong guesses:** The first fix put rows in order of arrival only beside a history of zones. Otherwise the first device's first new row changed the rules for all, as the tester of that fix, a model, showed.
- **Cost:** An export always waits in a temporary file until it is read whole, and its alerts come in order of arrival.
- **Test:** `CasesTest` with `export-across-an-upgrade`, which fails without the fix. Its older alerts are those that the `replay` of 0.2.0 prints.
