# A pass that was logged late is logged again as a crossing
- **Found by:** the fuzzer of the tester of clients' records, a model.
- **How it showed:** a late backlog gave a visit while the first live position was held as a jump. Believing that position then gave a crossing of the same zone.
- **Cause:** the step over the outage was tested for crossings whatever its backlog had shown.
- **Fix:** a zone whose late visit ends after the believed position is not crossed by the next step.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `LateBacklogTest.aPassThatWasLoggedLateIsNotAlsoCrossed`, which fails without the fix.
