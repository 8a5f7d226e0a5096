# A retired device that is reset is never heard
- **Found by:** the tester of the alert rules, a model.
- **How it showed:** 60 live positions gave no alert, and the device stayed unknown.
- **Cause:** `Retired.isReplay` dropped them before `Relapse` could see them.
- **Fix:** that of [the replay](rules-retired-replay-alerts-again.md). Retiring also judges the first one or two positions of a new count, which it dropped.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `RetirementTest.onceResetItIsHeardWithinFivePositions` and `theFirstPositionsOfANewCountAreJudgedFirst`, which fail without the fix. The script then saw the right outcome.
