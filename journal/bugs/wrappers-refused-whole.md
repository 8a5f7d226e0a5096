# Open: some JSON wrappers whose rows 0.2.0 saved are refused whole
- **Found by:** the tester of the fixes to the ways in, a model.
- **How it showed:** Three bodies get 400 over HTTP, and over MQTT are acknowledged with rows missing: `{"operator":"Vodafone","positions":[...]}` under an operator's key; NDJSON whose first wrapper is cut after a comma; and a wrapper with a row on each line, one of them broken.
- **Cause:** A wrapper's `operator` now holds for its rows, and [a wrapper is one document](ways-wrapper-with-a-row-a-line.md) however it is broken into lines. Both rules keep rows from being saved for the wrong operator or device, which was worse.
- **Fix:** None was tried.
- **Test:** None yet.
