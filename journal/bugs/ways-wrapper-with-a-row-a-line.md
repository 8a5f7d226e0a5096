# A wrapper with a row on each line loses its operator and device
- **Found by:** the tester of the ways in, a model.
- **How it showed:** Valid JSON, `{"device": "van", "positions": [` and then one row a line, was acknowledged. Its rows were saved for the default operator or the topic's device, or dropped.
- **Cause:** A line that looks like a whole object made the text NDJSON, unless `positions` was the first member.
- **Fix:** Before that is decided, the first object is parsed. If it has `positions` and goes on soundly past its line, the text is one document. A flat first line is not parsed for this.
- **Wrong guesses:** Counting a `positions` at any depth, which refused nested rows that 0.2.0 saved.
- **Cost:** NDJSON whose first line is a wrapper, cut just where a value may follow, was taken for a document and ended at the broken syntax, [until that was fixed](wrappers-refused-whole.md).
- **Test:** `MisreadTest.aWrapperMayBeBrokenIntoLinesAnywhere`, which fails without the fix, and `amongWrappersOfOneLineEachBrokenSyntaxCostsOneLine`.
