# A pass over a corridor is not reported if the corridor is saved during that step
- **Found by:** the tester of the alert rules, a model.
- **How it showed:** no `enter` or `exit`.
- **Cause:** `Judge.cross` skipped any zone that was revised during the step.
- **Fix:** under rules V3 the step is tested against the earlier revision too, and counts if both are crossed.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `SavedAgainTest.aPassIsReportedIfBothRevisionsAreCrossed`, which fails without the fix. The script then saw the right outcome.
