# A starved node overruled its own right clock, and dated fixes in the past
- **Found by:** a tester, a model.
- **How it showed:** After 7 s without CPU, fixes with no time were stored seconds before earlier ones, and their visits were lost.
- **Cause:** An answer was taken to show the time at which it was read. Two that were read late outvoted the node's own clock.
- **Fix:** [A reading is as wide as its round trip](../doubtful-times.md).
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `MajorityClockTest.answersThatCameLateOverruleNothing`.
