# An operator stays refused for a sink that it has removed

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** With the archive's store down, positions still got a 429 that said to remove the sink, 45 s after that was done.
- **Cause:** A spool counted until retention dropped it, and retention was put off.
- **Fix:** An operator is refused only while some sink awaits one of its spools.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `ExpiryTest.aSpoolCountsAgainstItsOperatorOnlyWhileASinkAwaitsIt` checks the new rule alone. Only the script was seen to fail, and it then had positions saved again.
