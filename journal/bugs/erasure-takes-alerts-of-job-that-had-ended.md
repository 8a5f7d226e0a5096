# An erasure takes the alerts of a job that had ended

- **Found by:** the tester of the recorded runs, a model.
- **How it showed:** A job ended while its van slept, and a later period was erased. When the van woke, its enter went and no exit came.
- **Cause:** Every open stay was ended at the position that crossed the period, before the edits that this position meets were applied.
- **Fix:** A stay that such an edit ends gets its exit first. That is dropped only if its time reaches the period.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `ErasureNotesTest.aStayThatItsZonesEndClosedBeforeThePeriodIsKept`, which fails without the fix.
