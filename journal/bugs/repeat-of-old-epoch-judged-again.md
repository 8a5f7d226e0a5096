# A repeat of an old epoch was judged again

- **Found by:** the tester of recorded runs, a model.
- **How it showed:** After 40 boots with an `epoch`, an exact repeat of the second was logged again under new ids.
- **Cause:** Runs beyond the latest 32 are joined, and the joined run matched only one of their epochs.
- **Fix:** It matches any epoch.
- **Wrong guesses:** I first kept only the times of such a run. A replay at its own pace then passed for a new clock.
- **Cost:** None known.
- **Test:** `EarlierTripTest.oneThatIsSentAgainAfterFortyMoreIsHarmless`, which fails without the fix.
