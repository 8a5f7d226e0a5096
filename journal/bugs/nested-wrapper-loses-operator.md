# A wrapper within a wrapper lost the outer one's operator and device
- **Found by:** the tester of the clients and connectors, a model.
- **How it showed:** A gateway bundled trackers' messages under `"operator": "acme"`, with the admin key. One message was a batch. Its rows, and all after it, were saved for `default`.
- **Cause:** `JsonRows` kept one wrapper at a time.
- **Fix:** A wrapper knows the one that it lies in. One that begins a line after a cut wrapper is told from a nested one as a row is, by the commas. After broken syntax in an inner one, rows that may be either's are malformed.
- **Wrong guesses:** The first fix took the batch after a cut one for its child, and lost the outer wrapper after a broken line. Its tester, a model, showed both. Only the end of the outer wrapper tells the first apart, so a text is now read ahead for it.
- **Cost:** None.
- **Test:** `MisreadTest.aWrapperWithinAnotherHasWhatThatOneNames`, which fails without the fix.
